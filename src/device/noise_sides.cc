#include "device/noise_sides.h"

namespace seamgrid::device {

void NoiseSides::reserve(const Model& noise, const Model& own, std::span<const Blob> notes) {
  const Model& model = stored_form_of(noise, own);
  if (model.bytes() == own.bytes()) return;
  const std::string id = model.id();
  std::array<std::string, kSideStreams> named;
  for (const Blob& note : notes) {
    if (const std::optional<NamedModel> each = named_model(note.view())) named[each->side] = each->id;
  }
  // A running device may be using any that exists, so the noise gets one more.
  uint32_t unused = kSideStreams;
  for (uint32_t side = 0; side < kSideStreams; side++) {
    const std::optional<StreamRecord> kept = stream_.find_side(side);
    if (kept && kept->model_id == id) {
      model_ids_[side] = id;
      return found_.clear();
    }
    if (kept) {
      found_[side] = *kept;
    } else if (named[side] == id || (named[side].empty() && unused == kSideStreams)) {
      unused = side;
    }
  }
  if (unused == kSideStreams) {
    if (std::ranges::count(named, "") == 0) throw_no_free_side();
    return;
  }
  try {
    stream_.create_side(unused, model);
  } catch (const Unavailable&) {
    throw;
  } catch (const Error& error) {
    throw Error("stream \"{}\" can't be opened with new noise: {}", name_, error.what());
  }
  model_ids_[unused] = id;
}

void NoiseSides::recall(const NamedModel& named, Round end) {
  note_use(named, end);
  model_ids_[named.side] = named.id;
}

std::optional<NamedModel> NoiseSides::keep(const Model& noise, const Owner& owner) {
  const Model& model = stored_form_of(noise, owner.model);
  if (model.bytes() == owner.model.bytes()) return std::nullopt;
  const NamedModel named{side_for(model.id(), owner), model.id()};
  // It finds each before it proves that it is unfenced, as opening does, so it never deletes a successor's.
  for (const auto& [side, record] : std::exchange(found_, {})) {
    if (side == named.side || !is_free(side, owner)) continue;
    model_ids_[side].clear();
    stream_.remove_side(record);
  }
  // A rival that has lost may still delete this one, or take its name. So it tries again if that has changed.
  for (std::optional<StreamRecord> old = stream_.find_side(named.side);;) {
    if (!old || old->model_id != named.id) {
      owner.prove_unfenced();
      if (old) stream_.remove_side(*std::exchange(old, std::nullopt));
    }
    try {
      stream_.create_side(named.side, model);
      model_ids_[named.side] = named.id;
      return named;
    } catch (const Unavailable&) {
      throw;
    } catch (const Error&) {
      const StreamId expected = old.value_or(StreamRecord{}).id;
      old = stream_.find_side(named.side);
      if (old.value_or(StreamRecord{}).id == expected) throw;
    }
  }
}

/// Noise that an earlier release gave this stream keeps the model that it had then.
const Model& NoiseSides::stored_form_of(const Model& noise, const Model& own) const {
  const Model* const former = noise.former();
  if (former == nullptr || noise.bytes() == own.bytes() || std::ranges::count(model_ids_, noise.id()) != 0)
    return noise;
  const std::string id = former->id();
  bool is_stored = former->bytes() == own.bytes() || std::ranges::count(model_ids_, id) != 0;
  for (uint32_t side = 0; side < kSideStreams && !is_stored; side++)
    is_stored = stream_.find_side(side).value_or(StreamRecord{}).model_id == id;
  return is_stored ? *former : noise;
}

bool NoiseSides::is_free(uint32_t side, const Owner& owner) const {
  return named_until_[side] <= owner.first_needed && !(owner.in_use && owner.in_use->side == side);
}

uint32_t NoiseSides::side_for(const std::string& model_id, const Owner& owner) const {
  if (const auto* const same = std::ranges::find(model_ids_, model_id); same != model_ids_.end())
    return same - model_ids_.begin();
  for (uint32_t side = 0; side < kSideStreams; side++) {
    if (is_free(side, owner)) return side;
  }
  throw_no_free_side();
}

void NoiseSides::throw_no_free_side() const {
  throw Error(
      "stream \"{}\": its unread rounds already have {} kinds of new noise, the limit. Read their updates "
      "and flush first",
      name_, kSideStreams);
}

}  // namespace seamgrid::device
