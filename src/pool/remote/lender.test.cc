#include "pool/remote/lender.h"

#include <gtest/gtest.h>

#include <asio/executor_work_guard.hpp>
#include <csignal>
#include <list>

#include "base/error.h"
#include "base/pack.h"
#include "pool/remote/borrower.h"
#include "pool/simulated_units.testing.h"
#include "pool/test_stream.testing.h"
#include "system/io_loop.h"

namespace seamgrid {
namespace {

/// A pool that lends to whoever connects to it, on a loopback port of its own.
class LendingPool {
 public:
  LendingPool(asio::io_context& io, uint32_t units)
      : pool(io, test_pool_options(units)),
        listener_(io, {"127.0.0.1", 0}, nullptr, std::bind_front(&LendingPool::accept, this)) {}

  LenderAddress address() const { return {{"127.0.0.1", listener_.port()}, nullptr, Bytes{1}}; }
  void hang_up() { clients_.clear(); }

  Pool pool;

 private:
  struct Client {
    std::shared_ptr<Connection> connection;
    std::unique_ptr<Loan> loan;
  };

  void accept(std::shared_ptr<Connection> connection) {
    Client& client = clients_.emplace_back(Client{std::move(connection)});
    const auto on_frame = [this, &client](ByteView frame) {
      if (client.loan) return client.loan->receive(frame);
      client.loan = pool.lend_to([&client](ByteView reply) { client.connection->send(reply); });
    };
    client.connection->start({.on_frame = on_frame, .on_closed = [&client](auto) { client.loan = nullptr; }});
  }

  std::list<Client> clients_;
  Listener listener_;
};

TestStream long_stream(Rule rule, Round length) {
  TestStream stream(windowed_surface_code(7), rule, 1);
  stream.add({.length = length, .last_sealed_after = length - 10});
  return stream;
}

class LendingTest : public testing::Test {
 protected:
  LendingTest() {
    home_.borrow_from({first_.address(), second_.address()});
    run_until(io_, [&] {
      return home_.stats().borrowed_units == 6 && home_.stats().responsive_units == 2 &&
             first_.pool.stats().responsive_units == 3 && second_.pool.stats().responsive_units == 3;
    });
  }

  asio::io_context io_;
  LendingPool first_{io_, 3};
  LendingPool second_{io_, 3};
  Pool home_{io_, test_pool_options(2)};
};

TEST_F(LendingTest, AGridSpansThreePools) {
  for (const Rule rule : {Rule::kPlain, Rule::kCorrelated}) {
    const TestStream stream = long_stream(rule, 400);
    for (const GridProtocol protocol : {GridProtocol::kSettleAlone, GridProtocol::kChain}) {
      const GridShape grid = protocol == GridProtocol::kChain ? GridShape{2, 1, 4} : GridShape{4, 1, 2};
      const TestReader reader(home_, stream, {.grid = grid, .protocol = protocol});
      run_until(io_, [&] { return reader.done(); });
      EXPECT_GT(reader.multi_unit_defects, 0);
    }
  }
  EXPECT_GT(home_.stats().borrowed_orders, 0);
}

TEST_F(LendingTest, AStreamThatOutgrowsItsPoolSpreadsOverOthers) {
  const TestStream stream = long_stream(Rule::kCorrelated, 4000);
  for (const pid_t pid : home_.unit_pids()) kill(pid, SIGSTOP);
  const TestReader reader(home_, stream);
  run_until(io_, [&] { return home_.stats().borrowed_orders > 0; });
  for (const pid_t pid : home_.unit_pids()) kill(pid, SIGCONT);
  run_until(io_, [&] { return reader.done(); });
}

TEST_F(LendingTest, AGridOutlivesLentUnitsAndConnections) {
  const TestStream stream = long_stream(Rule::kPlain, 3000);
  const TestReader reader(home_, stream, {.grid = GridShape{2, 2, 2}});
  run_until(io_, [&] { return reader.segments_read() >= 2; });
  kill(first_.pool.unit_pids()[1], SIGKILL);
  run_until(io_, [&] { return reader.segments_read() >= 30; });
  second_.hang_up();
  run_until(io_, [&] { return reader.done() && first_.pool.stats().restarts == 1; });
  run_until(io_, [&] { return home_.stats().borrowed_units == 6; });
  home_.borrow_from({second_.address()});
  EXPECT_EQ(home_.stats().borrowed_units, 3);
}

TEST_F(LendingTest, ALoanRefusesAMalformedFrame) {
  const std::unique_ptr<Loan> loan = home_.lend_to([](ByteView) {});
  EXPECT_THROW(loan->receive(Bytes{0x91, 0x92, 0x07, 0x00}), Error);
}

TEST(Borrower, SendsMoreOrdersAtOnceThanAFrameHolds) {
  using namespace pool;
  asio::io_context io;
  IoLoop loop(io);
  std::shared_ptr<Connection> lender;
  size_t gangs = 0;
  bool is_closed = false;
  const Listener listener(io, {"127.0.0.1", 0}, nullptr, [&](std::shared_ptr<Connection> accepted) {
    lender = std::move(accepted);
    lender->start({.on_frame = [&](ByteView frame) { gangs += unpack<std::vector<ToLender>>(frame).size(); },
                   .on_closed = [&](auto) { is_closed = true; }});
  });
  const auto borrower = std::make_shared<Borrower>(
      loop, [&](const LenderAddress& to) { return connect_to(io, to.address, nullptr); },
      LenderAddress{{"127.0.0.1", listener.port()}, nullptr, pack(std::vector<ToLender>())},
      Units::Handlers{.on_answer = [](const Answer&) {}, .on_quiet = [] {}});
  borrower->connect();
  const Parcel parcel{.input = {{.code = Blob(Bytes(size_t{500} << 10))}}};
  for (const AttemptId attempt : {1, 2}) {
    std::vector<Order> orders(70);
    for (BoxIndex box = 0; box < orders.size(); box++)
      orders[box] = {.attempt = attempt, .work = BoxParcel{.parcel = parcel, .box = box}};
    borrower->start(std::move(orders), Priority::kPrompt, Clock::now());
  }
  borrower->flush();
  run_until(io, [&] { return gangs == 2 || is_closed; });
  EXPECT_EQ(gangs, 2);
}

/// A lender of simulated units, and its borrowers' ends.
class LenderTest : public testing::Test {
 protected:
  struct Client {
    std::unique_ptr<Loan> loan;
    std::vector<pool::ToBorrower> heard;

    void ask(const pool::ToLender& message) const { loan->receive(pack(std::vector{message})); }
  };

  Client& connect() {
    Client& client = clients_.emplace_back();
    client.loan = lender_.lend([&client](ByteView frame) {
      client.heard.push_back(unpack<std::vector<pool::ToBorrower>>(frame).at(0));
    });
    client.ask(pool::ShareModel{.bytes = model_->model().bytes()});
    run_until(io_, [&] { return client.heard.size() == 2; });
    return client;
  }

  bool is_lent(const Client& client, pool::AttemptId attempt, bool is_background = false) {
    const size_t before = units_.orders_by_priority[pool::Priority::kPrompt];
    client.ask(pool::Gang{
        {{.attempt = attempt, .work = pool::BoxParcel{}, .expected_ns = 1, .is_background = is_background}}});
    return units_.orders_by_priority[pool::Priority::kPrompt] > before;
  }

  pool::TaskPtr submit(const GridShape& grid) {
    using namespace pool;
    const Extent extent{.rounds = 8, .shot_length = 8};
    const Parcel parcel{extent, {{0, 8, 0, failed_batch(extent, 0).edges}}, 8};
    auto task =
        std::make_shared<Task>(Task{std::make_shared<TaskSource>(TaskSource{model_, {.grid = grid}, 1}),
                                    parcel, std::chrono::milliseconds(1), [](const TaskResult&) {}});
    scheduler_.submit(task, Clock::now());
    scheduler_.dispatch(Clock::now());
    return task;
  }

  asio::io_context io_;
  asio::executor_work_guard<asio::io_context::executor_type> work_{io_.get_executor()};
  IoLoop loop_{io_};
  const std::shared_ptr<const PoolModel> model_ =
      std::make_shared<const PoolModel>(std::make_shared<pool::ModelStore>(), windowed_surface_code().model);
  pool::SimulatedUnits units_{4};
  pool::SimulatedUnits elsewhere_{4};
  pool::Scheduler scheduler_{units_, LateWindows::kWait};
  pool::Lender lender_{loop_, scheduler_, units_, {[] {}, [model = model_](const Model&) { return model; }}};
  std::list<Client> clients_;
};

TEST_F(LenderTest, QueuesNoBoxesBehindItsOwnGridThatSpansMachines) {
  const Client& client = connect();
  scheduler_.set_lenders({&elsewhere_});
  const pool::TaskPtr spanning = submit({3, 2, 1});
  EXPECT_FALSE(is_lent(client, 1));
  scheduler_.cancel(*spanning, Clock::now());
  submit({2, 2, 1});
  EXPECT_TRUE(is_lent(client, 2));
}

TEST_F(LenderTest, QueuesNoBoxesBehindAnotherBorrowers) {
  const Client& first = connect();
  const Client& second = connect();
  EXPECT_TRUE(is_lent(first, 1));
  EXPECT_FALSE(is_lent(second, 1));
  EXPECT_TRUE(is_lent(first, 2));
  for (const pool::AttemptId ours : {1, 2}) {
    pool::Answer answer{.attempt = ours};
    EXPECT_TRUE(lender_.take(answer));
  }
  EXPECT_TRUE(is_lent(second, 2));
}

TEST_F(LenderTest, TakesUnitsBackFromABackgroundGridWhenAClockWaits) {
  const Client& client = connect();
  const Time start = Clock::now();
  ASSERT_TRUE(is_lent(client, 1, true));
  ASSERT_TRUE(is_lent(client, 2, false));
  lender_.tick(start + std::chrono::milliseconds(500));
  EXPECT_FALSE(units_.is_cancelled(1));
  const pool::TaskPtr clocked = submit({});
  client.ask(pool::Cancel{9});  // So that it isn't silent.
  lender_.tick(Clock::now() + std::chrono::milliseconds(30));
  EXPECT_TRUE(units_.is_cancelled(1));
}

TEST_F(LenderTest, RunsAWindowWithoutAClockInTheBackground) {
  connect().ask(pool::Gang{{{.attempt = 1, .is_background = true}}});
  scheduler_.dispatch(Clock::now());
  EXPECT_EQ(units_.orders_by_priority[pool::Priority::kBulk], 1);
  EXPECT_EQ(units_.orders_by_priority[pool::Priority::kPrompt], 0);
}

TEST(Borrower, KeepsRoomForClocksBesideWindowsWithoutOne) {
  using namespace pool;
  asio::io_context io;
  IoLoop loop(io);
  Borrower borrower(loop, nullptr, {}, {.on_answer = [](const Answer&) {}});
  borrower.start({{.attempt = 1, .expected_ns = 700}}, Priority::kBulk, Clock::now());
  borrower.start({{.attempt = 2, .expected_ns = 5}}, Priority::kPrompt, Clock::now());
  EXPECT_EQ(borrower.backlog(Priority::kBulk), std::chrono::nanoseconds(700));
  EXPECT_EQ(borrower.backlog(Priority::kPrompt), std::chrono::nanoseconds(5));
  borrower.disconnect();
  EXPECT_EQ(borrower.backlog(Priority::kBulk), Duration());
  EXPECT_EQ(borrower.backlog(Priority::kPrompt), Duration());
}

TEST(Borrower, GoesOnWithOtherModelsAfterOneThatItsLenderFailsOn) {
  using namespace pool;
  asio::io_context io;
  IoLoop loop(io);
  const auto store = std::make_shared<ModelStore>();
  const auto good = std::make_shared<const PoolModel>(store, windowed_surface_code(3).model);
  const auto bad = std::make_shared<const PoolModel>(store, windowed_surface_code(5).model);
  SimulatedUnits units(1);
  Scheduler scheduler(units, LateWindows::kWait);
  const auto failures_left = std::make_shared<std::atomic<int>>(1);
  const auto prepare = [=](const Model&) {
    if ((*failures_left)-- > 0) throw Error("no room");
    return std::shared_ptr(good);
  };
  Lender lender(loop, scheduler, units, {[] {}, prepare});
  std::unique_ptr<Loan> loan;
  const Listener listener(io, {"127.0.0.1", 0}, nullptr, [&](const std::shared_ptr<Connection>& accepted) {
    loan = lender.lend([accepted](ByteView frame) { accepted->send(frame); });
    accepted->start({.on_frame = [&](ByteView frame) { loan->receive(frame); }, .on_closed = [](auto) {}});
  });
  const auto borrower = std::make_shared<Borrower>(
      loop, [&](const LenderAddress& to) { return connect_to(io, to.address, nullptr); },
      LenderAddress{{"127.0.0.1", listener.port()}, nullptr, pack(std::vector<ToLender>())},
      Units::Handlers{.on_quiet = [] {}});
  borrower->connect();
  const auto accepts = [&](const PoolModel& model, Time now) {
    const bool accepted = borrower->accept(model, now);
    borrower->flush();
    return accepted;
  };
  const Time start = Clock::now();
  run_until(io, [&] { return !accepts(*bad, start) && accepts(*good, start); });
  run_until(io, [&] { return accepts(*bad, start + std::chrono::hours(1)); });
}

TEST(Borrower, SendsNoModelThatItsLenderHasReady) {
  using namespace pool;
  asio::io_context io;
  IoLoop loop(io);
  const Model model = windowed_surface_code(5).model;
  const PoolModel ours(std::make_shared<ModelStore>(), model);
  const auto prepared = std::make_shared<PreparedModels>();
  const auto theirs = prepared->add(std::make_shared<const PoolModel>(std::make_shared<ModelStore>(), model));
  SimulatedUnits units(1);
  Scheduler scheduler(units, LateWindows::kWait);
  const auto prepare = [](const Model&) -> std::shared_ptr<const PoolModel> { throw Error("it is ready"); };
  Lender lender(loop, scheduler, units, {[] {}, prepare, prepared});
  std::unique_ptr<Loan> loan;
  size_t received = 0;
  const Listener listener(io, {"127.0.0.1", 0}, nullptr, [&](const std::shared_ptr<Connection>& accepted) {
    loan = lender.lend([accepted](ByteView frame) { accepted->send(frame); });
    const auto on_frame = [&](ByteView frame) {
      received += frame.size();
      loan->receive(frame);
    };
    accepted->start({.on_frame = on_frame, .on_closed = [](auto) {}});
  });
  const auto borrower = std::make_shared<Borrower>(
      loop, [&](const LenderAddress& to) { return connect_to(io, to.address, nullptr); },
      LenderAddress{{"127.0.0.1", listener.port()}, nullptr, pack(std::vector<ToLender>())},
      Units::Handlers{.on_quiet = [] {}});
  borrower->connect();
  run_until(io, [&] {
    borrower->accept(ours, Clock::now());
    borrower->flush();
    return borrower->accept(ours, Clock::now());
  });
  EXPECT_LT(received, model.bytes().size() / 10);
}

/// The parameter says whether its own streams make it busy, or a queue of lent work.
using BusyLender = testing::TestWithParam<bool>;

TEST_P(BusyLender, DeclinesBoxesAndQueuesWholeTasks) {
  using namespace pool;
  asio::io_context io;
  const Model model = windowed_surface_code().model;
  auto prepared = std::make_shared<const PoolModel>(std::make_shared<ModelStore>(), model);
  SimulatedUnits own(4);
  SimulatedUnits lent(4);
  Scheduler scheduler(own, LateWindows::kWait);
  IoLoop loop(io);
  Lender lender(loop, scheduler, lent, {[] {}, [&](const Model&) { return prepared; }});
  std::unique_ptr<Loan> loan;
  const Listener listener(io, {"127.0.0.1", 0}, nullptr, [&](const std::shared_ptr<Connection>& accepted) {
    accepted->start({.on_frame = [](ByteView) {}, .on_closed = [](auto) {}});
    loan = lender.lend([accepted](ByteView frame) { accepted->send(frame); });
  });
  std::vector<ToBorrower> heard;
  const auto borrower = connect_to(io, {"127.0.0.1", listener.port()}, nullptr);
  borrower->start(
      {.on_frame = [&](ByteView frame) { heard.push_back(unpack<std::vector<ToBorrower>>(frame).at(0)); },
       .on_closed = [](auto) {}});
  run_until(io, [&] { return heard.size() == 1; });
  const auto ask = [&](const ToLender& message) { loan->receive(pack(std::vector{message})); };
  ask(ShareModel{.bytes = model.bytes()});
  run_until(io, [&] { return heard.size() == 2; });
  const auto is_lent = [&](AttemptId attempt, Duration cost) {
    const size_t before = lent.orders_by_priority[Priority::kPrompt];
    ask(Gang{{Order{
        .attempt = attempt, .work = BoxParcel{}, .expected_ns = static_cast<uint64_t>(cost.count())}}});
    return lent.orders_by_priority[Priority::kPrompt] > before;
  };

  EXPECT_TRUE(is_lent(1, {}));
  lender.tick(Clock::now() - std::chrono::hours(1));
  EXPECT_FALSE(lent.is_cancelled(1));
  lender.tick(Clock::now() + std::chrono::seconds(2));
  EXPECT_TRUE(lent.is_cancelled(1)) << "a silent borrower keeps no units";
  if (GetParam()) {
    const auto source = std::make_shared<TaskSource>(TaskSource{prepared, {.grid = GridShape{}}, 1});
    const Task task{source, Parcel{}, std::chrono::hours(1), [](const TaskResult&) {}};
    scheduler.submit(std::make_shared<Task>(task), Clock::now());
    scheduler.dispatch(Clock::now());
  } else {
    EXPECT_TRUE(is_lent(2, std::chrono::milliseconds(50)));
  }
  ASSERT_FALSE(is_lent(3, {}));
  run_until(io, [&] { return heard.size() == 3; });
  EXPECT_EQ(std::get<Answer>(heard.back()).mishap, Mishap::kDeclined);

  const size_t before = own.orders_by_priority[Priority::kPrompt];
  ask(Gang{{Order{.attempt = 4, .owner = 7}}});
  EXPECT_EQ(own.orders_by_priority[Priority::kPrompt], before + 1);
  ask(Cancel{4});
  run_until(io, [&] { return heard.size() == 4; });
  EXPECT_EQ(std::get<Answer>(heard.back()).attempt, 4U);
}

INSTANTIATE_TEST_SUITE_P(Pool, BusyLender, testing::Bool());

}  // namespace
}  // namespace seamgrid
