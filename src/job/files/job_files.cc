#include "job/files/job_files.h"

#include <charconv>
#include <random>
#include <ranges>

#include "base/file_id.h"
#include "base/hash.h"
#include "base/log.h"
#include "base/random.h"
#include "base/slow_remover.h"
#include "catalog/spread.h"
#include "control/disk_room.h"

namespace seamgrid {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

/// For each of connecting, writing and reading. Saving a piece takes a sync.
constexpr Duration kFetchTimeout = 2s;
/// A silent machine is passed over after this, and gets the whole time only if the others don't do.
constexpr Duration kPromptWithin = 400ms;
static_assert(kPromptWithin < kFetchTimeout);
constexpr Duration kSaveTimeout = 10s;
constexpr Duration kUploadRetriesFor = 30s;

/// Copies of pieces that an upload has under way, unless one piece needs more. Each waits for a disk.
constexpr size_t kCopiesAtOnce = 12;
/// A smaller piece is sooner sent to each node than passed on.
constexpr size_t kLeastCopiedBytes = size_t{256} << 10;
/// At once, from each node that has a piece.
constexpr size_t kCopiesFromEach = majority_of(kDeviceKeepers) - 1;
/// A record may name any number of pieces that don't exist.
constexpr size_t kMostReservedPieces = 16;

constexpr const char* kAside = ".damaged";

std::optional<Blob> read_piece(const Path& path, const std::string& id) try {
  Blob piece(read_file(path));
  return content_id(piece.view()) == id ? std::optional(piece) : std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

std::optional<uint64_t> size_of_piece(const Path& path, const std::string& id) try {
  std::error_code gone;
  const uint64_t size = fs::file_size(path, gone);
  return !gone && content_id_of_file(path) == id ? std::optional(size) : std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

std::vector<Member> in_turn(const std::map<NodeId, Member>& nodes, const std::string& id) {
  std::vector<Member> turn;
  for (const NodeId node : keepers_first(nodes, id)) turn.push_back(nodes.at(node));
  return turn;
}

}  // namespace

Path JobFiles::folder_of(RunTag run) const { return directory_ / fmt::format("{:016x}", run); }

void JobFiles::save(RunTag run, ByteView piece) const {
  make_directories(folder_of(run));
  replace_file(folder_of(run) / content_id(piece), piece);
}

bool JobFiles::has(RunTag run, const std::string& id) const {
  std::error_code unreadable;
  return fs::exists(folder_of(run) / id, unreadable);
}

std::optional<Blob> JobFiles::load(RunTag run, const std::string& id) const {
  if (id.empty() || id.find_first_not_of("0123456789abcdef") != std::string::npos || !has(run, id))
    return std::nullopt;
  std::optional<Blob> piece = read_piece(folder_of(run) / id, id);
  if (!piece) set_aside(run, id);
  return piece;
}

std::optional<uint64_t> JobFiles::check(RunTag run, const std::string& id) const {
  if (!has(run, id)) return std::nullopt;
  const std::optional<uint64_t> size = size_of_piece(folder_of(run) / id, id);
  if (!size) set_aside(run, id);
  return size;
}

void JobFiles::set_aside(RunTag run, const std::string& id) const {
  const Path path = folder_of(run) / id;
  log_warning("{} is damaged or can't be read, and will be fetched again", path.string());
  std::error_code gone;
  fs::rename(path, folder_of(run) / (id + kAside), gone);  // The error may pass, and it may be the last copy.
}

void JobFiles::link(RunTag run, const std::string& id, const Path& directory) const {
  std::error_code failure;
  fs::create_hard_link(folder_of(run) / id, directory / id, failure);
  if (!failure) sync_directory(directory);
}

bool JobFiles::take_back(RunTag run, const std::string& id) const {
  const std::optional<Blob> piece = read_piece(folder_of(run) / (id + kAside), id);
  if (piece) save(run, piece->view());
  return piece.has_value();
}

Blob JobFiles::load(RunTag run, const JobFile& file) const {
  return join_pieces(file, [&](const std::string& id) {
    const std::optional<Blob> piece = load(run, id);
    if (!piece) throw Unavailable("this node lacks a piece of the job's files");
    return *piece;
  });
}

std::vector<RunTag> JobFiles::runs() const {
  std::vector<RunTag> tags;
  std::error_code absent;
  for (const auto& entry : fs::directory_iterator(directory_, absent)) {
    const std::string name = entry.path().filename();
    RunTag tag = 0;
    std::from_chars(name.data(), name.data() + name.size(), tag, 16);
    if (entry.path() == folder_of(tag)) tags.push_back(tag);
  }
  return tags;
}

void JobFiles::tidy(const JobRun& run) const {
  std::set<Path> kept;
  for (const JobFile* file : run.files()) {
    for (const std::string& id : file->pieces) {
      kept.insert(id);
      if (!has(run.tag, id)) kept.insert(id + kAside);
    }
  }
  std::error_code left_for_later;
  for (const Path& path : std::vector<Path>(fs::directory_iterator(folder_of(run.tag), left_for_later), {})) {
    if (!kept.contains(path.filename())) remove_slowly(path);
  }
}

uint64_t JobFiles::room() const {
  std::error_code unknown;
  const fs::space_info space = fs::space(directory_.parent_path(), unknown);
  return unknown ? 0 : beyond_reserve(space.available);
}

Blob join_pieces(const JobFile& file, const std::function<Blob(const std::string& id)>& piece) {
  if (file.pieces.size() == 1) return piece(file.pieces[0]);
  Bytes whole;
  for (const std::string& id : file.pieces) {
    const Blob part = piece(id);
    if (whole.empty()) whole.reserve(std::min(file.pieces.size(), kMostReservedPieces) * part.size());
    whole.insert(whole.end(), part.view().begin(), part.view().end());
  }
  return Blob(std::move(whole));
}

std::map<NodeId, Member> counting_members(std::map<NodeId, Member> members) {
  const auto awaited = std::ranges::find_if(
      members, [](const auto& each) { return each.second.is_new && each.second.draining; });
  if (awaited != members.end()) members.erase(awaited);
  return members;
}

bool stand_in_for_a_majority(const std::set<NodeId>& nodes, const std::vector<NodeId>& voters) {
  constexpr size_t kFewestNodes = 3;
  const size_t voting = std::ranges::count_if(voters, [&](NodeId node) { return nodes.contains(node); });
  return nodes.size() >= kFewestNodes && voting >= majority_of(voters.size());
}

std::map<NodeId, Member> voters_among(std::map<NodeId, Member> members, const std::vector<NodeId>& voters) {
  std::erase_if(members, [&](const auto& node) { return std::ranges::count(voters, node.first) == 0; });
  return members;
}

std::vector<NodeId> find_standing_voters(const ControlClient& client, const std::map<NodeId, Member>& nodes) {
  std::set<NodeId> answered;
  std::vector<NodeId> voters;
  for (const auto& [id, answer] : client.ask_all<EtcdReport>(nodes, EtcdReportRequest{}, kFetchTimeout)) {
    if (!answer.reply) continue;
    answered.insert(id);
    if (answer.reply->serving) voters = answer.reply->voters;
  }
  return stand_in_for_a_majority(answered, voters) ? voters : std::vector<NodeId>();
}

std::vector<NodeId> keepers_first(const std::map<NodeId, Member>& members, const std::string& id) {
  const auto ids = members | std::views::keys;
  std::vector<NodeId> order(ids.begin(), ids.end());
  std::ranges::sort(order, {}, [&](NodeId node) { return checksum(bytes_of(id), node); });
  Topology(members).spread(order, kDeviceKeepers);
  return order;
}

Blob fetch_job_piece(const ControlClient& client, const std::map<NodeId, Member>& nodes, RunTag run,
                     const std::string& id, std::set<NodeId>* lacking) {
  std::string failure;
  std::vector<Member> untried = in_turn(nodes, id);
  const auto others = untried.begin() + std::min(kDeviceKeepers, untried.size());
  std::mt19937_64 random(random_id());
  std::shuffle(untried.begin(), others, random);
  std::shuffle(others, untried.end(), random);
  for (const Duration timeout : {kPromptWithin, kFetchTimeout}) {
    for (const Member& node : std::exchange(untried, {})) {
      const Time asked = Clock::now();
      try {
        auto piece = client.ask<Blob>(node, JobRequest(GetJobPiece{run, id}), timeout);
        if (content_id(piece.view()) == id) return piece;
      } catch (const Error& error) {
        failure = error.what();
        if (failure.ends_with(kLacksPiece)) {
          if (lacking != nullptr) lacking->insert(node.id);
        } else if (Clock::now() - asked >= timeout) {
          untried.push_back(node);
        }
      }
    }
  }
  throw Unavailable("no node that answers has the job's files: {}", failure);
}

void JobFileUpload::append(ByteView bytes) {
  while (!bytes.empty()) {
    const ByteView part = bytes.first(std::min(bytes.size(), JobFile::kPieceBytes - piece_.size()));
    piece_.insert(piece_.end(), part.begin(), part.end());
    bytes = bytes.subspan(part.size());
    if (piece_.size() == JobFile::kPieceBytes) end_piece();
  }
}

uint32_t JobFileUpload::append_piece(Blob piece) {
  end_piece();
  send(std::move(piece));
  return file_.pieces.size() + sending_.size() - 1;
}

JobFile JobFileUpload::finish() {
  end_piece();
  await_all_but(0);
  return std::exchange(file_, {});
}

void JobFileUpload::end_piece() {
  if (!piece_.empty()) send(Blob(std::exchange(piece_, {})));
}

void JobFileUpload::send(Blob piece) {
  // Or each silent node that is chosen would cost a save's whole timeout.
  if (!std::exchange(has_surveyed_, true)) {
    for (const auto& [id, answer] : client_.ask_all<EtcdReport>(nodes_, EtcdReportRequest{}, kPromptWithin)) {
      if (!answer.reply) note_failure(id);
    }
  }
  await_all_but(std::max<size_t>(kCopiesAtOnce / (nodes_copy_ ? 2 : majority_of(nodes_.size())), 1) - 1);
  file_.bytes += piece.size();
  sending_.push_back(std::async(std::launch::async, &JobFileUpload::save, this, std::move(piece)));
}

void JobFileUpload::await_all_but(size_t pieces) {
  for (; sending_.size() > pieces; sending_.pop_front()) file_.pieces.push_back(sending_.front().get());
}

bool JobFileUpload::note_failure(NodeId node) {
  const std::lock_guard lock(mutex_);
  return failed_.insert(node).second;
}

std::string JobFileUpload::save(const Blob& piece) {
  size_t wanted = majority_of(nodes_.size());
  size_t spare = nodes_.size() - wanted;
  std::string refusal;
  std::string piece_id = content_id(piece.view());
  std::vector<Member> untried = in_turn(nodes_, piece_id);
  // Only until a copy fails, since this client may reach nodes that don't reach each other.
  bool copies = nodes_copy_ && piece.size() >= kLeastCopiedBytes;
  std::vector<NodeId> holders;
  for (const Time deadline = Clock::now() + kUploadRetriesFor; wanted != 0;) {
    {
      const std::lock_guard lock(mutex_);
      std::ranges::stable_partition(untried, [&](const Member& node) { return !failed_.contains(node.id); });
    }
    std::map<NodeId, Member> chosen;
    const size_t turn = copies ? std::clamp<size_t>(kCopiesFromEach * holders.size(), 1, wanted) : wanted;
    std::vector<std::future<std::map<NodeId, Answer<bool>>>> asked;
    for (const Member& node : untried | std::views::take(turn)) {
      const JobRequest put = copies && !holders.empty()
                                 ? PutJobPiece{run_, {}, {{holders[asked.size() % holders.size()], piece_id}}}
                                 : PutJobPiece{run_, piece};
      chosen[node.id] = node;
      asked.push_back(std::async(std::launch::async, [this, node, put] {
        return client_.ask_all<bool>({{node.id, node}}, put, kSaveTimeout);
      }));
    }
    untried.erase(untried.begin(), untried.begin() + std::ssize(chosen));
    std::map<NodeId, Answer<bool>> answers;
    for (auto& each : asked) answers.merge(each.get());
    copies &= holders.empty() ||
              std::ranges::all_of(answers, [](const auto& each) { return each.second.reply.has_value(); });
    for (const auto& [id, answer] : answers) {
      if (answer.refused) {
        if (spare-- == 0) throw Error("{}", answer.failure);
        note_failure(id);
        refusal = answer.failure;
        continue;
      }
      if (answer.reply) {
        --wanted;
        holders.push_back(id);
        continue;
      }
      if (Clock::now() > deadline)
        throw Unavailable("can't save the job's files: {}", refusal.empty() ? answer.failure : refusal);
      if (!note_failure(id)) std::this_thread::sleep_for(100ms);
      untried.push_back(chosen.at(id));
    }
  }
  return piece_id;
}

}  // namespace seamgrid
