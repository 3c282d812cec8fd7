#include "client/client_thread.h"

#include <csignal>
#include <future>

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLinger = 100ms;

/// Each write costs both ends a packet, a system call and a wake-up, however little it carries. So a busy
/// loop with many connections turns more slowly.
Duration period_for(size_t connections) { return std::clamp<Duration>(connections * 125us, 1ms, 3ms); }

}  // namespace

ClientThread::ClientThread(const ClusterFile& cluster, TlsContext tls, const wire::Hello& hello)
    : loop_(period_for(cluster.nodes.size())),
      network_(loop_.io(), std::move(tls)),
      core_(loop_, network_, cluster.nodes, hello),
      thread_([this] {
        pthread_setname_np(pthread_self(), "seamgrid-client");
        sigset_t interrupt;  // It should wake the thread that waits for this one.
        sigemptyset(&interrupt);
        sigaddset(&interrupt, SIGINT);
        pthread_sigmask(SIG_BLOCK, &interrupt, nullptr);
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

std::shared_ptr<UserWindow> ClientThread::window_of(const std::string& user) {
  std::erase_if(windows_, [](const auto& entry) { return entry.second.use_count() == 1; });
  return windows_.try_emplace(user, std::make_shared<UserWindow>(window_)).first->second;
}

}  // namespace seamgrid
