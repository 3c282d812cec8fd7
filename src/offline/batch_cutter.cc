#include "offline/batch_cutter.h"

#include "rounds/codec.h"

namespace seamgrid {
namespace {

// Far below a batch's limits, so that decoding starts early and a refusal holds little back.
constexpr size_t kBatchRounds = 4096;
constexpr size_t kBatchDefects = 64 << 10;

}  // namespace

bool BatchCutter::has_room_for(RoundsView defects) const {
  return defects_.rounds() + defects.rounds() <= kBatchRounds &&
         defects_.items.size() + defects.all_items().size() <= kBatchDefects;
}

void BatchCutter::add(Round shot_length, RoundsView defects) {
  if (shot_length != open_.shot_length || !has_room_for(defects)) cut();
  open_.shot_length = shot_length;
  for (size_t round = 0; round < defects.rounds(); round++) {
    if (!has_room_for(defects.slice(round, 1))) cut();
    defects_.add_round(defects[round]);
    open_.rounds++;
  }
}

void BatchCutter::cut() {
  if (open_.rounds == 0) return;
  Bytes code;
  encode_rounds(defects_, code);
  batches_.push_back({open_, Blob(std::move(code))});
  open_ = {.first = open_.end(), .shot_length = open_.shot_length};
  defects_.clear();
}

}  // namespace seamgrid
