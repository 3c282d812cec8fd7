#pragma once

#include "node/channel.h"

namespace seamgrid {

/// The caller of a connection, if that is a node or a node's generator, and what only those may say.
class CallingNode {
 public:
  /// The hello must name a node, whose certificate has been checked. Throws `Error` if it may not speak so.
  CallingNode(const Parts& parts, const wire::Hello& hello, Channel& channel);

  NodeId id() const { return id_; }
  /// Whether the hello shows that a member is back after a silence. Ask once.
  bool has_returned() const;
  /// Part of a long frame has come.
  void on_sending() const;
  /// A generator's mail stops.
  void detach() { generator_.reset(); }

  void handle(const roundlog::PeerMessage& message) const;
  /// Throws `Error` unless the caller is a generator.
  void handle(wire::JobMail& mail) const;

 private:
  /// Whether it is the machine that the catalog knows by its id.
  bool is_member() const;

  const Parts& parts_;
  const NodeId id_;
  const std::optional<Address> address_;
  std::shared_ptr<void> generator_;  ///< Its place at the `GeneratorPort`, if the caller is a generator.
};

}  // namespace seamgrid
