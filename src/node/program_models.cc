#include "node/program_models.h"

#include "protocol/placement.h"
#include "rounds/named_model.h"

namespace seamgrid {
namespace {

constexpr Duration kRetryAfter = std::chrono::milliseconds(300);
/// For a model that no side stream has, and that every replica has said it lacks. It passes for saved, since
/// no waiting would help, and its readers are told.
constexpr uint64_t kBytesOfLost = 1;
/// A start finds more models than memory may hold.
constexpr size_t kMostFetches = 2;

}  // namespace

void ProgramModels::on_catalog(const std::vector<StreamId>& changed) {
  std::set<StreamId> affected;
  for (const auto& [stream, program] : programs_) affected.insert(stream);
  for (const StreamId id : changed) {
    const StreamRecord* const record = control_.catalog().stream(id);
    if (record == nullptr || record->rule_version < kSteeredVersion) continue;
    affected.insert(id);
    const std::optional<std::string> name = stream_beside(record->name);
    if (const StreamRecord* const program = name ? control_.stream(record->user, *name) : nullptr)
      affected.insert(program->id);
  }
  for (const StreamId stream : affected) review(stream);
  fetch_missing();
}

void ProgramModels::review(StreamId stream) {
  Program& program = programs_[stream];
  const HeldStream* const held = streams_.find(stream);
  program.named = held ? held->view.named_models : std::set<std::string>();
  program.sides.clear();
  for (uint32_t side = 0; held && side < kSideStreams; side++) {
    if (const auto* const record =
            control_.stream(held->record.user, side_stream_name(held->record.name, side)))
      program.sides.emplace(record->model_id, *record);
  }
  std::erase_if(program.kept, [&](const auto& entry) {
    return !program.named.contains(entry.first) && !program.sides.contains(entry.first);
  });
  for (const std::string& id : program.named) program.kept.try_emplace(id);
  for (const auto& [id, side] : program.sides) {
    if (Kept& kept = program.kept[id]; kept.bytes == kBytesOfLost) kept = {};
  }
  account(stream);
  if (program.kept.empty()) programs_.erase(stream);
}

void ProgramModels::on_view(StreamId stream, const roundlog::StreamView& view) {
  const auto found = programs_.find(stream);
  if (found != programs_.end() ? found->second.named == view.named_models : view.named_models.empty()) return;
  review(stream);
  fetch_missing();
}

void ProgramModels::on_lost(const std::set<std::string>& ids) {
  for (auto& [stream, program] : programs_) {
    for (auto& [id, kept] : program.kept) {
      if (ids.contains(id) && kept.bytes != kBytesOfLost) kept.bytes = 0;
    }
  }
}

void ProgramModels::fetch_missing() {
  // The longest waiting go first, since some may exist nowhere.
  std::set<std::tuple<Time, StreamId, std::string>> missing;
  for (const auto& [stream, program] : programs_) {
    for (const auto& [id, kept] : program.kept) {
      if (kept.bytes == 0 && kept.due <= loop_.now() && is_model_id(id))
        missing.emplace(kept.due, stream, id);
    }
  }
  for (const auto& [due, stream, id] : missing) {
    if (fetches_ < kMostFetches && streams_.find(stream)) fetch(stream, id);
  }
}

void ProgramModels::fetch(StreamId stream, const std::string& id) {
  Program& program = programs_.at(stream);
  program.kept.at(id).due = Time::max();
  fetches_++;
  const auto side = program.sides.find(id);
  const ReadyModels::Source source = peers_.source_of_named_model(
      streams_.find(stream)->record, id, side != program.sides.end() ? &side->second : nullptr);
  const std::vector<NodeId> replicas = placement_of(streams_.find(stream)->record).members();
  const bool asks_all = std::ranges::none_of(replicas, std::bind_front(&Peers::is_down, &peers_));
  const auto is_lost = std::make_shared<bool>(false);
  const auto search = [source, is_lost,
                       may_be_lost = asks_all && side == program.sides.end()](const auto& give) {
    source([=](const std::optional<Blob>& bytes) {
      const bool all_lack_it = bytes && bytes->size() == 0;
      *is_lost = all_lack_it && may_be_lost;
      give(all_lack_it ? std::nullopt : bytes);
    });
  };
  models_.get(id, search, [this, stream, id, is_lost](const ReadyModels::Result& result) {
    fetches_--;
    if (programs_.contains(stream) && programs_.at(stream).kept.contains(id)) {
      const bool stays_lost = *is_lost && !programs_.at(stream).sides.contains(id);
      const uint64_t bytes = result.model ? result.model->model.bytes().size()
                             : stays_lost ? kBytesOfLost
                                          : 0;
      programs_.at(stream).kept.at(id) = {bytes, loop_.now() + kRetryAfter};
      account(stream);
    }
    fetch_missing();
  });
}

void ProgramModels::account(StreamId stream) {
  std::map<std::string, uint64_t> bytes;
  for (const auto& [id, kept] : programs_.at(stream).kept) bytes[id] = kept.bytes;
  streams_.set_named_models(stream, bytes);
}

bool ProgramModels::has(StreamId stream, const std::string& id) const {
  const auto program = programs_.find(stream);
  if (program == programs_.end() || !program->second.kept.contains(id)) return false;
  return program->second.kept.at(id).bytes != 0 || models_.find(id) != nullptr;
}

}  // namespace seamgrid
