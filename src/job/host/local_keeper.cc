#include "job/host/local_keeper.h"

#include <sys/wait.h>

#include <csignal>

#include "base/log.h"
#include "base/pack.h"
#include "base/process.h"
#include "job/host/local_witness.h"
#include "job/host/policy.h"

namespace seamgrid {
namespace {

constexpr const char* kLog = "generator.log";

/// The generator keeps appending to the same file. On a full disk, the old lines are lost.
void bound_log(const Path& log) {
  namespace fs = std::filesystem;
  std::error_code failure;
  if (fs::file_size(log, failure) <= HostPolicy::kMostLogBytes || failure) return;
  fs::copy_file(log, Path(log) += ".old", fs::copy_options::overwrite_existing, failure);
  fs::resize_file(log, 0, failure);
}

}  // namespace

GeneratorKeeper::GeneratorKeeper(Threads& threads, Path directory, const Fd& door,
                                 std::function<GeneratorSetup()> setup)
    : directory_(std::move(directory)),
      door_(door),
      setup_(std::move(setup)),
      no_lead_until_(Clock::now() + HostPolicy::kNoLeadAfterStart),
      thread_(threads.repeat([this] { return step(); })) {}

GeneratorKeeper::~GeneratorKeeper() {
  thread_.reset();
  stop();
}

void GeneratorKeeper::want(bool is_wanted) {
  if (is_wanted_.exchange(is_wanted) != is_wanted) thread_->wake();
}

std::string GeneratorKeeper::problem() const {
  const std::lock_guard lock(mutex_);
  return failed_starts_ >= HostPolicy::kFailedStartsToTell ? last_failure_ : "";
}

void GeneratorKeeper::note_failure(std::string failure) {
  const std::lock_guard lock(mutex_);
  ++failed_starts_;
  last_failure_ = std::move(failure);
}

Duration GeneratorKeeper::step() try {
  const bool is_wanted = is_wanted_;
  const Time now = Clock::now();
  const auto ended = generator_ != 0 ? reap_child(generator_, WNOHANG) : std::nullopt;
  if (ended) generator_ = 0;
  if (!is_wanted || (generator_ != 0 && now > next_start_ + HostPolicy::kRunsWellAfter)) {
    const std::lock_guard lock(mutex_);
    failed_starts_ = 0;
  }
  if (ended) {
    log_warning("the generator has ended with status {}; its log is in {}", ended->status,
                directory_.string());
    const bool ends_again = now < std::exchange(ends_again_until_, now + HostPolicy::kEndsAgainWithin);
    rest_ = ends_again ? HostPolicy::kRestAfterEnding.after(rest_) : Duration();
    next_start_ = std::max(next_start_, now + rest_);
    note_failure("keeps ending; see jobs/generator.log in its directory");
  }
  const bool is_hung = generator_ != 0 && ++silent_steps_ > HostPolicy::kHungAfterSteps;
  if (is_hung) log_warning("the generator is silent, and will be started again");
  if (ended || is_hung) no_lead_until_ = now + HostPolicy::kNoLeadAfterEnd;
  if (is_wanted) bound_log(directory_ / kLog);
  if (!is_wanted || is_hung) stop();
  if (!is_wanted) witness_.reset();
  if (is_wanted && generator_ == 0 && !witness_ && !problem().empty()) stand_in();
  if (is_wanted && generator_ == 0 && now >= next_start_) start();
  return HostPolicy::kKeeperStep;
} catch (const std::exception& error) {
  log_warning("can't start the generator: {}", error.what());
  note_failure(fmt::format("can't start: {}", error.what()));
  return HostPolicy::kRestartEvery;
}

void GeneratorKeeper::stand_in() try {
  witness_ = start_witness(setup_());
} catch (const std::exception& error) {
  log_debug("can't answer for the generator: {}", error.what());
}

void GeneratorKeeper::start() {
  const Time now = Clock::now();
  next_start_ = now + HostPolicy::kRestartEvery;
  GeneratorSetup setup = setup_();
  setup.lead_after_ms = static_cast<uint32_t>((std::max(no_lead_until_, now) - now) / HostPolicy::Ms(1));
  make_directories(directory_);
  replace_file(directory_ / "generator.setup", pack(setup));
  const auto own = std::ranges::find(setup.nodes, setup.self, &Member::id);
  if (own == setup.nodes.end()) throw Error("node {} is no member", setup.self);
  silent_steps_ = 0;
  generator_ = spawn({.program = "/proc/self/exe",
                      .arguments = {"generator", directory_ / "generator.setup", to_string(own->address())},
                      .log = directory_ / kLog,
                      .descriptors = {door_.get()}});
  witness_.reset();  // The node has a link for only one.
}

void GeneratorKeeper::stop() {
  if (generator_ == 0) return;
  kill(generator_, SIGKILL);  // It holds nothing worth saving.
  reap_child(std::exchange(generator_, 0), 0);
}

}  // namespace seamgrid
