#pragma once

// What an operator may ask of the catalog. Variants and structs may only grow at their ends.

#include <optional>
#include <variant>

#include "catalog/catalog.h"

namespace seamgrid {

/// Gives a user a new certificate, which ends the last one's validity.
struct AddUser {
  std::string name;
  std::string key_id;
  SG_FIELDS(name, key_id)
};
struct LimitUser {
  std::string name;
  std::optional<uint64_t> undecoded_bytes;
  std::optional<uint64_t> unread_bytes;
  std::optional<uint32_t> streams;
  std::optional<uint64_t> model_bytes;
  std::optional<uint32_t> weight;
  std::optional<double> cores;
  SG_FIELDS(name, undecoded_bytes, unread_bytes, streams, model_bytes, weight, cores)
};
struct RevokeUser {
  std::string name;
  SG_FIELDS(name)
};
struct DeleteStreams {
  std::map<StreamId, uint64_t> acknowledged;  ///< The streams, each with its count of rounds.
  SG_FIELDS(acknowledged)
};
/// Makes a machine a member that holds no streams yet.
struct RegisterNode {
  Member member;
  SG_FIELDS(member)
};
/// Lets a member hold streams: those of the node that it replaces, or else all if every node holds all.
struct AdmitNode {
  NodeId id = 0;
  std::optional<NodeId> replaces;
  SG_FIELDS(id, replaces)
};
struct DrainNode {
  NodeId id = 0;
  SG_FIELDS(id)
};
struct RemoveNode {
  NodeId id = 0;
  SG_FIELDS(id)
};
/// Changes nothing, and so reads the present catalog.
struct NoChange {
  SG_FIELDS()
};

/// Each can be repeated without harm. It is answered with the catalog that results.
using CatalogChange = std::variant<NoChange, AddUser, LimitUser, RevokeUser, DeleteStreams, RegisterNode,
                                   AdmitNode, DrainNode, RemoveNode>;

}  // namespace seamgrid
