#include "client/client_thread.h"

#include <csignal>
#include <future>

#include "client/turn_period.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLinger = 100ms;

constexpr Duration kCountFor = 100ms;

}  // namespace

ClientThread::ClientThread(const std::vector<Member>& members, TlsContext tls, const wire::Hello& hello,
                           HomeCells home, Pace pace,
                           std::function<void(const std::vector<Member>&)> on_members)
    : pace_(pace),
      network_(loop_.io(), std::move(tls)),
      core_(loop_, network_, members, hello, home),
      links_(core_.links().reachable().size()),
      clock_timer_(loop_.make_timer([this] { set_period(); })),
      thread_([this, on_members = std::move(on_members)] {
        pthread_setname_np(pthread_self(), "seamgrid-client");
        sigset_t interrupt;  // It should wake the thread that waits for this one.
        sigemptyset(&interrupt);
        sigaddset(&interrupt, SIGINT);
        pthread_sigmask(SIG_BLOCK, &interrupt, nullptr);
        if (pace_ == Pace::kPrompt) core_.never_rest();
        core_.links().watch_members(on_members);
        loop_.run();
      }) {}

ClientThread::~ClientThread() {
  const Time deadline = Clock::now() + kLinger;
  std::unique_ptr<Timer> timer;
  post([&] {
    timer = loop_.make_timer([&] {
      core_.links().all_sent() || loop_.now() >= deadline ? loop_.stop() : timer->set(loop_.now() + 1ms);
    });
    timer->set(loop_.now());
  });
  thread_.join();
}

void ClientThread::run(const Loop::Task& task) {
  const auto packaged = std::make_shared<std::packaged_task<void()>>(task);
  std::future<void> done = packaged->get_future();
  post([packaged] { (*packaged)(); });
  done.get();
}

void ClientThread::count_batch() {
  if (pace_ == Pace::kPrompt) return;
  if (!std::exchange(counting_, true)) {
    counted_from_ = loop_.now();
    clock_timer_->set(loop_.now() + kCountFor);
  }
  batches_++;
}

void ClientThread::set_period() {
  const double seconds = to_seconds(loop_.now() - std::exchange(counted_from_, loop_.now()));
  const size_t streams = pace_ == Pace::kOverflow ? SIZE_MAX : core_.streams();
  const Duration period =
      turn_period(static_cast<double>(std::exchange(batches_, 0)) / seconds, links_, streams);
  loop_.set_least_period(period != Duration() && core_.may_turn_slowly() ? TurnClock::kPeriodForJobs
                                                                         : period);
  counting_ = period != Duration();
  if (counting_) clock_timer_->set(loop_.now() + kCountFor);
}

std::shared_ptr<UserWindow> ClientThread::window_of(const std::string& user) {
  std::erase_if(windows_, [](const auto& entry) { return entry.second.use_count() == 1; });
  return windows_.try_emplace(user, std::make_shared<UserWindow>(window_)).first->second;
}

std::vector<Requests::Response> ask_replicas(ClientThread& thread, const std::vector<NodeId>& replicas,
                                             const wire::HasModel& request, size_t enough,
                                             const std::function<void()>& check_interrupt) {
  using Responses = std::vector<Requests::Response>;
  const Call<Responses> call(thread, [&](ClientCore& core, Callback<Responses> done) {
    for (const NodeId node : replicas) core.links().keep(node);
    return core.requests().ask_each(replicas, request, core.loop().now() + std::chrono::seconds(2),
                                    std::move(done), enough);
  });
  return call.get(check_interrupt);
}

}  // namespace seamgrid
