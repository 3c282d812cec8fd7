#include "client/user_window.h"

#include <gtest/gtest.h>

#include <deque>

namespace seamgrid {
namespace {

constexpr int64_t kBatch = 4096;

/// Adds batches until the user's one producer is stopped, and returns their bytes.
int64_t fill(UserWindow& user) {
  int64_t own = 0;
  for (; user.stopping_bound(own) == 0; own += kBatch) user.add_bytes(kBatch);
  return own;
}

TEST(UserWindow, ManyUsersTogetherFitInAConnectionsQueueAndEachGetsAShare) {
  ClientWindow client;
  std::deque<UserWindow> users;
  for (int i = 0; i < 60; i++) users.emplace_back(client).add_producer();
  EXPECT_EQ(fill(users.front()), UserWindow::kBytes);
  for (size_t i = 1; i < users.size(); i++) EXPECT_GE(fill(users[i]), ClientWindow::kReserve / 60);
  EXPECT_LT(client.bytes, int64_t{wire::kMaxQueuedLogBytes});
}

}  // namespace
}  // namespace seamgrid
