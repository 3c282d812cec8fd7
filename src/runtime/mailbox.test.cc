#include "runtime/mailbox.h"

#include <gtest/gtest.h>

#include <string>
#include <thread>
#include <vector>

#include "runtime/latest.h"

namespace seamgrid {
namespace {

TEST(Mailbox, KeepsEachSendersOrderAndLosesNothing) {
  constexpr size_t kSenders = 3;
  constexpr int kEach = 20'000;
  Mailbox<std::pair<size_t, int>> mailbox;
  std::vector<std::jthread> senders(kSenders);
  for (size_t sender = 0; sender < kSenders; sender++) {
    senders[sender] = std::jthread([&, sender] {
      for (int number = 0; number < kEach; number++) mailbox.push({sender, number});
    });
  }
  std::vector<int> next(kSenders);
  const auto check = [&](const std::pair<size_t, int>& item) { EXPECT_EQ(item.second, next[item.first]++); };
  while (next != std::vector<int>(kSenders, kEach)) {
    if (const auto item = mailbox.pop()) check(*item);
    mailbox.pop_all(check);
  }
  EXPECT_TRUE(mailbox.empty());
}

TEST(Mailbox, LeavesWhatComesDuringPopAll) {
  Mailbox<int> mailbox;
  mailbox.push(1);
  EXPECT_EQ(mailbox.pop_all([&](int item) { mailbox.push(item + 1); }), 1);
  EXPECT_EQ(mailbox.pop(), 2);
}

TEST(Latest, GivesWholeValuesThatNeverGoBack) {
  constexpr int kLast = 50'000;
  Latest<std::pair<int, std::string>> latest;
  latest.publish({0, "0"});
  const std::jthread writer([&] {
    for (int number = 1; number <= kLast; number++) latest.publish({number, std::to_string(number)});
  });
  for (int seen = 0; seen != kLast;) {
    const auto& [number, text] = latest.read();
    ASSERT_GE(number, seen);
    ASSERT_EQ(text, std::to_string(number));
    seen = number;
  }
}

}  // namespace
}  // namespace seamgrid
