#include "job/host/job_pieces.h"

#include <random>
#include <ranges>

#include "base/parallel.h"
#include "base/random.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

/// The files are looked over this often, and whenever a record changes.
constexpr Duration kReviewEvery = 10s;
constexpr Duration kRetryAfter = 1s;
constexpr size_t kFetchesAtOnce = 4;
/// A new piece is on most of its keepers, so a node that is about to fetch it needn't be waited for.
constexpr Duration kGrace = 10s;
constexpr double kScrubbedBytesPerSecond = 1 << 20;
constexpr size_t kLeastScrubbedBytes = 16 << 10;
constexpr Duration kScrubPassEvery = 20s;

void for_each_piece(const JobRecords& jobs, const auto& visit) {
  for (const JobRecord& job : jobs | std::views::values) {
    for (const JobRun& run : job.runs) {
      for (const JobFile* file : run.files()) {
        for (const std::string& id : file->pieces) visit(job, run, *file, id);
      }
    }
  }
}

}  // namespace

void JobPieces::step(const Catalog& catalog, bool has_changed, bool is_current) {
  const WantedPieces before = std::exchange(reviewed_, wanted_.get());
  if (has_changed || reviewed_ != before || Clock::now() >= next_review_) {
    review(catalog, is_current);
    const Duration rest = missing_.empty() ? kReviewEvery : fetch(catalog.members) ? 0s : kRetryAfter;
    next_review_ = Clock::now() + (is_current ? rest : std::min(rest, kRetryAfter));
  }
  scrub();
}

bool JobPieces::keeps(const std::map<NodeId, Member>& members, const std::string& device_piece) const {
  const size_t keepers = std::max(device_keepers_, majority_of(members.size()));
  return members.size() <= keepers ||
         std::ranges::count(keepers_first(members, device_piece) | std::views::take(keepers), self_) != 0;
}

void JobPieces::review(const Catalog& catalog, bool is_current) {
  std::set<Piece> held;
  std::map<Piece, Missing> missing;
  std::set<Piece> needless;
  std::set<RunTag> hopeless;
  const auto note = [&](const JobRecord& job, const JobRun& run, const JobFile& file, const std::string& id) {
    const Piece piece{run.tag, id};
    if (files_.has(run.tag, id)) return void(held.insert(piece));
    const bool is_device = &file == &run.devices;
    const bool is_wanted =
        reviewed_.contains(run.tag) &&
        std::ranges::binary_search(reviewed_.at(run.tag), static_cast<uint64_t>(&id - file.pieces.data()));
    if (is_device && !is_wanted && !keeps(catalog.members, id)) return void(needless.insert(piece));
    const bool is_new = was_whole_ && !held_.contains(piece);
    Missing& entry = missing[piece] =
        missing_.contains(piece) ? missing_.at(piece) : Missing{is_new ? Clock::now() + kGrace : Time()};
    entry.urgency = !is_device ? 0 : is_wanted ? 1 : 2;
    const auto lacks = [&](NodeId node) { return entry.lacking.contains(node); };
    if (!std::ranges::all_of(catalog.members | std::views::keys, lacks)) return;
    entry.urgency = 3;
    const JobRun& current = job.current();
    const JobRun* const earlier = job.last_result_before(current);
    if (&file == &current.plan || &file == &current.devices ||
        (earlier != nullptr && &file == &earlier->result))
      hopeless.insert(current.tag);
  };
  for_each_piece(catalog.jobs, note);
  const std::lock_guard lock(mutex_);
  held_ = std::move(held);
  missing_ = std::move(missing);
  needless_ = std::move(needless);
  hopeless_ = std::move(hopeless);
  was_whole_ |= is_current && missing_.empty();
  if (missing_.empty()) failure_.clear();
}

bool JobPieces::fetch(const std::map<NodeId, Member>& members) {
  std::vector<std::pair<Piece, int>> wanted;
  wanted.reserve(missing_.size());
  for (const auto& [piece, missing] : missing_) wanted.emplace_back(piece, missing.urgency);
  // Nodes that fetch in different orders soon have something for each other.
  std::ranges::shuffle(wanted, std::mt19937_64(random_id()));
  std::ranges::stable_sort(wanted, {}, [](const auto& each) { return each.second; });
  std::map<NodeId, Member> others = members;
  others.erase(self_);
  for (const NodeId node : down_()) others.erase(node);
  const Time deadline = Clock::now() + 2s;  // The rest can wait for the progress to be saved.
  std::string failure;
  bool got_any = false;
  parallel_for(wanted.size(), kFetchesAtOnce, [&](size_t i) {
    if (Clock::now() > deadline) return;
    const auto& [piece, urgency] = wanted[i];
    const auto& [run, id] = piece;
    std::set<NodeId> lacking{self_};
    try {
      if (urgency != 0 && files_.room() < JobFile::kPieceBytes) throw Error("its disk is too full");
      if (!files_.take_back(run, id))
        files_.save(run, fetch_job_piece(peers_, others, run, id, &lacking).view());
      const std::lock_guard lock(mutex_);
      held_.insert(piece);
      got_any = true;
    } catch (const Unavailable&) {
      const std::lock_guard lock(mutex_);
      missing_.at(piece).lacking = std::move(lacking);
    } catch (const std::exception& error) {
      const std::lock_guard lock(mutex_);
      missing_.at(piece).lacking.clear();
      failure = error.what();
    }
  });
  const std::lock_guard lock(mutex_);
  failure_ = std::move(failure);
  return got_any;
}

void JobPieces::scrub() {
  const Time now = Clock::now();
  if (unscrubbed_.empty() && now >= next_pass_) {
    unscrubbed_.assign(held_.begin(), held_.end());
    // A node that is often restarted gets to all of them too.
    std::ranges::shuffle(unscrubbed_, std::mt19937_64(random_id()));
    next_pass_ = now + kScrubPassEvery;
  }
  for (next_scrub_ = std::max(next_scrub_, now - 1s); !unscrubbed_.empty() && next_scrub_ <= now;
       unscrubbed_.pop_back()) {
    const std::optional<uint64_t> size = files_.check(unscrubbed_.back().first, unscrubbed_.back().second);
    if (!size) next_review_ = {};
    const uint64_t bytes = std::max<uint64_t>(size.value_or(0), kLeastScrubbedBytes);
    next_scrub_ += from_seconds(static_cast<double>(bytes) / kScrubbedBytesPerSecond);
  }
}

JobPieces::Lack JobPieces::lack(const Catalog& catalog) const {
  const std::set<NodeId> down = down_();
  const Time now = Clock::now();
  Lack lack;
  std::set<std::string> incomplete;
  const std::lock_guard lock(mutex_);
  const auto note = [&](const JobRecord& job, const JobRun& run, const JobFile& file, const std::string& id) {
    const Piece piece{run.tag, id};
    if (held_.contains(piece)) return;
    if (&file == &run.result && !files_.has(run.tag, id)) lack.results.insert(run.tag);
    const auto found = missing_.find(piece);
    if (found == missing_.end()) return void(lack.awaited += was_whole_ || needless_.contains(piece) ? 0 : 1);
    // If it waited for a piece that only a dead machine has, that machine could never be replaced.
    const Missing& missing = found->second;
    const auto is_no_help = [&](NodeId node) {
      return missing.lacking.contains(node) || down.contains(node);
    };
    if (missing.lacking.size() >= majority_of(catalog.members.size()) &&
        std::ranges::all_of(catalog.members | std::views::keys, is_no_help)) {
      incomplete.insert(job.id);
    } else if (now >= missing.excused_until) {
      ++lack.awaited;
    }
  };
  for_each_piece(catalog.jobs, note);
  if (!failure_.empty()) {
    lack.problem = "it can't save jobs' files: " + failure_;
  } else if (!incomplete.empty()) {
    // Any user can read this, so it names no job.
    lack.problem =
        fmt::format("no node that is up has all files of {} jobs; `seamgrid job show` fails for those",
                    incomplete.size());
  }
  return lack;
}

bool JobPieces::is_stuck() const {
  const std::lock_guard lock(mutex_);
  return !failure_.empty();
}

std::set<RunTag> JobPieces::hopeless_runs() const {
  const std::lock_guard lock(mutex_);
  return hopeless_;
}

}  // namespace seamgrid
