#pragma once

#include "client/client.h"
#include "job/stripes/stripe_layout.h"

namespace seamgrid {

/// The whole stream's round after the last of a substream's first so many. 0 for none.
Round whole_end(const Striping& striping, uint32_t substream, Round local_rounds);

/// Gives a substream's ends the whole stream's numbers, so that a `StreamRunner` can use them like any
/// others. The `local` ends must have a `read_from`, and the result's must be called before anything is read.
///
/// - The producer takes the lead-in and the own rounds of each of the substream's stripes. It adds the pads
///   and the seals.
/// - The consumer gives each segment that the substream corrects as a batch by itself.
/// - A cursor keeps its state, but is saved no further on than `needed_from` says. Its position on opening is
///   the first round that the substream can still correct.
Client::Ends whole_ends(Client::Ends local, const StripeLayout& layout, uint32_t substream,
                        std::function<Round()> needed_from);

}  // namespace seamgrid
