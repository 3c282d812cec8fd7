#include "net/lookup.h"

#include <pthread.h>

#include <algorithm>
#include <asio/post.hpp>
#include <condition_variable>
#include <map>
#include <optional>
#include <sstream>
#include <thread>

#include "base/error.h"
#include "base/fork_guard.h"
#include "base/memory_file.h"
#include "base/process.h"
#include "net/waker.h"

namespace seamgrid {
namespace {

using asio::ip::tcp;
using namespace std::chrono_literals;

/// A known name is asked for again when it is used, but no sooner than this after the last answer.
constexpr Duration kFreshFor = 1s;
/// How long from a search's start `look_up` waits, if it could use the old addresses.
constexpr Duration kPromptSearch = 100ms;
/// The same for a name's first search. The system gives each dead name server 5 s for each search domain.
constexpr Duration kLongestFirstSearch = 30s;

struct Result {
  std::error_code error;  ///< Set if nothing is found.
  std::vector<asio::ip::address> found;

  Lookup::Endpoints at_port(uint16_t port) const {
    Lookup::Endpoints endpoints;
    for (const asio::ip::address& address : found) endpoints.emplace_back(address, port);
    return endpoints;
  }
};

std::optional<Result> as_numeric(const std::string& host) {
  std::error_code not_numeric;
  const auto address = asio::ip::make_address(host, not_numeric);
  return not_numeric ? std::nullopt : std::optional(Result{.found = {address}});
}

Result out_of_resources() { return {make_error_code(std::errc::resource_unavailable_try_again)}; }

Result resolve_here(const std::string& host) try {
  const ForkGuard guard(ForkGuard::Kind::kMayBlock);
  asio::io_context io;
  Result result;
  for (const auto& entry : tcp::resolver(io).resolve(host, "", tcp::resolver::flags()))
    result.found.push_back(entry.endpoint().address());
  return result;
} catch (const std::system_error& failure) {
  return {failure.code()};
}

Result resolve_in_new_process(const std::string& host) try {
  const MemoryFile output("addresses", {});
  const int file = output.descriptor();
  reap_child(
      spawn({.program = "getent", .arguments = {"ahosts", "--", host}, .descriptors = {file, file, file}}),
      0);
  std::istringstream words{std::string(text_of(read_file(fmt::format("/proc/self/fd/{}", file))))};
  Result result;
  for (std::string last, word; words >> word; last = word) {
    if (word == "STREAM") result.found.push_back(asio::ip::make_address(last));
  }
  if (result.found.empty()) result.error = asio::error::host_not_found;
  return result;
} catch (const std::runtime_error&) {
  return {asio::error::host_not_found_try_again};
}

/// What the process knows of each name. For any threads. Its lock is never held during a search.
class NameBook {
 public:
  /// It is never destroyed, since searches may outlast `main`. A forked child starts an empty one: it lacks
  /// the threads of its parent's searches, and one of them may have held the lock.
  static NameBook& get() {
    static std::atomic<NameBook*> book = [] {
      pthread_atfork(nullptr, nullptr, [] { book = nullptr; });  // The allocator may be locked too.
      return new NameBook;
    }();
    NameBook* found = book;
    if (found != nullptr) return *found;
    auto fresh = std::make_unique<NameBook>();
    return book.compare_exchange_strong(found, fresh.get()) ? *fresh.release() : *found;
  }

  /// The known addresses. Without any it gives nothing, and wakes `waker` once `last_result` has news.
  std::optional<Result> ask(const std::string& host, const std::shared_ptr<Waker>& waker) {
    const std::lock_guard lock(mutex_);
    Name& name = refreshed(host);
    if (!name.result.found.empty() || !name.searched_since) return name.result;
    std::erase_if(name.waiting, [](const auto& each) { return each.expired(); });
    name.waiting.push_back(waker);
    return std::nullopt;
  }

  Result last_result(const std::string& host) {
    const std::lock_guard lock(mutex_);
    return names_.at(host).result;
  }

  Result wait_for(const std::string& host, Duration timeout) {
    std::unique_lock lock(mutex_);
    const Name& name = refreshed(host);
    if (const std::optional<Time> began = name.searched_since) {
      Time deadline = Clock::now() + timeout;
      if (!name.result.found.empty()) deadline = std::min(deadline, *began + kPromptSearch);
      if (!name.answered) deadline = std::max(deadline, *began + kLongestFirstSearch);
      search_ended_.wait_until(lock, deadline, [&] { return name.searched_since != began || is_ending_; });
    }
    return name.result;
  }

  void stop_waiting() {
    const std::lock_guard lock(mutex_);
    is_ending_ = true;
    search_ended_.notify_all();
  }

  void prefer(const std::string& host, const asio::ip::address& address) {
    const std::lock_guard lock(mutex_);
    Name& name = names_[host];
    name.preferred = address;
    name.put_preferred_first();
  }

 private:
  struct Name {
    void put_preferred_first() {
      std::ranges::stable_partition(result.found, [&](const auto& each) { return each == preferred; });
    }

    Result result;
    asio::ip::address preferred;
    std::optional<Time> answered;               ///< When its last search ended.
    std::optional<Time> searched_since;         ///< Set while a search is under way.
    std::vector<std::weak_ptr<Waker>> waiting;  ///< For that search.
  };

  /// Starts a search if one is due. The caller holds the lock.
  Name& refreshed(const std::string& host) {
    Name& name = names_[host];
    const Time now = Clock::now();
    if (name.searched_since || (!name.result.found.empty() && now < name.answered.value() + kFreshFor))
      return name;
    try {
      std::thread([this, host] { search(host); }).detach();
      name.searched_since = now;
    } catch (const std::system_error&) {
      if (name.result.found.empty()) name.result = out_of_resources();
    }
    return name;
  }

  void search(const std::string& host) {
    Result result = ForkGuard::was_overrun() ? resolve_in_new_process(host) : resolve_here(host);
    const std::lock_guard lock(mutex_);
    Name& name = names_.at(host);
    // Even "no such name" keeps the old addresses, since a spare name server may lack a site's own names.
    if (!result.found.empty() || name.result.found.empty()) name.result = std::move(result);
    name.put_preferred_first();
    name.answered = Clock::now();
    name.searched_since.reset();
    for (const auto& each : std::exchange(name.waiting, {})) {
      if (const auto waker = each.lock()) waker->wake();
    }
    search_ended_.notify_all();
  }

  std::mutex mutex_;
  std::condition_variable search_ended_;
  std::map<std::string, Name> names_;
  bool is_ending_ = false;
};

/// Before any thread can fork in the midst of it.
[[maybe_unused]] const NameBook& first_book = NameBook::get();

}  // namespace

struct Lookup::Waiter {
  Done done;
  std::shared_ptr<Waker> waker;
  std::optional<Waker::Watch> watch;
};

Lookup::Lookup(asio::io_context& io, const Address& address, Done done)
    : waiter_(std::make_shared<Waiter>()) {
  waiter_->done = std::move(done);
  const auto finish = [weak = std::weak_ptr(waiter_), port = address.port](const Result& result) {
    if (const auto waiter = weak.lock()) waiter->done(result.error, result.at_port(port));
  };
  std::optional<Result> result = as_numeric(address.host);
  try {
    if (!result) result = NameBook::get().ask(address.host, waiter_->waker = std::make_shared<Waker>());
    if (!result) {
      waiter_->watch.emplace(io, *waiter_->waker).wait([finish, host = address.host] {
        finish(NameBook::get().last_result(host));
      });
    }
  } catch (const std::runtime_error&) {  // Out of descriptors.
    result = out_of_resources();
  }
  if (result) asio::post(io, std::bind_front(finish, *result));
}

Lookup::~Lookup() = default;

Lookup::Endpoints look_up(const Address& address, Duration timeout) {
  const std::optional<Result> numeric = as_numeric(address.host);
  return (numeric ? *numeric : NameBook::get().wait_for(address.host, timeout)).at_port(address.port);
}

void stop_waiting_for_names() { NameBook::get().stop_waiting(); }

void prefer_address(const std::string& host, const asio::ip::address& address) {
  NameBook::get().prefer(host, address);
}

}  // namespace seamgrid
