#include "grid/settle_alone/settle_tree.h"

#include <algorithm>

namespace seamgrid {
namespace {

struct Header {
  uint32_t no_hop = 0;
  uint32_t phase;
  uint32_t version;
  Flags flags;
};

}  // namespace

SettleTree::SettleTree(BoxIndex box, uint32_t units)
    : box_(box), children_(tree_children(box, units)), reports_(children_.size()) {}

void SettleTree::count(uint32_t hop, int32_t change) {
  if (in_flight_.size() < hop) in_flight_.resize(hop);
  in_flight_[hop - 1] += change;
}

void SettleTree::count_received(uint32_t hop) {
  count(hop, -1);
  highest_received_ = std::max(highest_received_, hop);
}

void SettleTree::receive(BoxIndex from, ByteView message) {
  MessageReader reader(message);
  const auto header = reader.get<Header>();
  if (header.phase != phase_) return;  // A report that a later one overtook.
  Report report{header.version, header.flags};
  while (!reader.at_end()) report.in_flight.push_back(reader.get<int32_t>());
  if (from < box_) {
    final_ = std::move(report);
  } else if (Report& latest = reports_.at(from - children_.at(0)); report.version > latest.version) {
    latest = std::move(report);
  }
}

std::optional<SettleTree::Report> SettleTree::sum_reports(Flags flags) const {
  if (std::ranges::any_of(reports_, [](const Report& report) { return report.version == 0; })) return {};
  Report sum{sent_.version + 1, flags, in_flight_};
  for (const Report& report : reports_) {
    sum.flags |= report.flags;
    if (sum.in_flight.size() < report.in_flight.size()) sum.in_flight.resize(report.in_flight.size());
    for (size_t hop = 0; hop < report.in_flight.size(); hop++) sum.in_flight[hop] += report.in_flight[hop];
  }
  return sum;
}

void SettleTree::send(BoxIndex to, const Report& report, Outbox& outbox) {
  Bytes message;
  put(message, Header{.phase = phase_, .version = report.version, .flags = report.flags});
  put_all<int32_t>(message, report.in_flight);
  outbox.send(to, message);
  messages_sent_++;
}

std::optional<Verdict> SettleTree::settle(Flags flags, Outbox& outbox) {
  if (!final_) {
    std::optional<Report> sum = sum_reports(flags);
    if (!sum) return {};
    if (box_ != 0) {
      if (sent_.version == 0 || sum->flags != sent_.flags || sum->in_flight != sent_.in_flight) {
        sent_ = std::move(*sum);
        send(tree_parent(box_), sent_, outbox);
      }
      return {};
    }
    if (std::ranges::any_of(sum->in_flight, [](int32_t count) { return count != 0; })) return {};
    final_ = std::move(sum);
  }
  for (const BoxIndex child : children_) send(child, *final_, outbox);
  const Verdict verdict{final_->flags, uint32_t(final_->in_flight.size())};
  phase_++;
  highest_received_ = 0;
  in_flight_.clear();
  for (Report& report : reports_) report.version = 0;
  sent_.version = 0;
  final_.reset();
  return verdict;
}

}  // namespace seamgrid
