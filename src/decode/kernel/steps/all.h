#pragma once

#include "decode/kernel/steps/growing.h"
#include "decode/kernel/steps/listing.h"
#include "decode/kernel/steps/merging.h"
#include "decode/kernel/steps/pairing.h"
#include "decode/kernel/steps/peeling.h"
#include "decode/kernel/steps/placing.h"
#include "decode/kernel/steps/relabelling.h"
#include "decode/kernel/steps/sifting.h"
#include "decode/kernel/steps/tiles.h"
#include "decode/kernel/steps/waking.h"
#include "decode/kernel/steps/weighing.h"

namespace seamgrid::SG_LANES_NAMESPACE {
namespace steps {

template <bool kUniform>
constexpr Steps kSteps{
    .place_defects = place_defects,
    .find_stencils = find_stencils,
    .weigh = weigh<kUniform>,
    .mark = mark,
    .pair_marked = pair_marked<kUniform>,
    .clear_and_pair = clear_and_pair<kUniform>,
    .make_owners = make_owners<kUniform>,
    .grow = grow<kUniform>,
    .settle_claims = settle_claims<kUniform>,
    .enter = enter<kUniform>,
    .rouse_sleepers = rouse_sleepers,
    .find_fills = find_fills<kUniform>,
    .sort_fills = sort_fills,
    .join_fills = join_fills,
    .relabel = relabel<kUniform>,
    .peel = peel<false>,
    .peel_by_defects = peel<true>,
    .trace_paths = trace_paths<kUniform>,
    .fill_plane = fill_plane<kUniform>,
    .list_edges = list_edges,
    .keep_within = keep_within,
    .find_outside = find_outside,
};

}  // namespace steps

// NOLINTNEXTLINE(misc-definitions-in-headers): one source file for each instruction set includes this.
const kernel::Steps& kernel_steps(bool is_uniform) {
  return is_uniform ? steps::kSteps<true> : steps::kSteps<false>;
}

}  // namespace seamgrid::SG_LANES_NAMESPACE
