#pragma once

#include "catalog/cluster.h"

namespace seamgrid {

constexpr int64_t kClusterFileVersion = 1;

/// Throws `Error`, naming the file and the line.
ClusterFile read_cluster_file(const Path& path);
void write_cluster_file(const Path& path, const ClusterFile& cluster);
// These keep the file's other settings as they now are.
void replace_nodes_in_cluster_file(const Path& path, const std::vector<Member>& nodes);
void set_id_in_cluster_file(const Path& path, uint64_t id);

/// Throws `Error` unless `host` can be one machine's name or numeric address.
void check_host(const std::string& host);
/// Throws `Error` if a machine would be in two racks. Nodes on loopback only stand in for machines, so they
/// may.
void check_one_rack(const Member& member, const std::vector<Member>& others);
bool is_loopback(const std::string& host);
/// What the node binds: its host if it is a numeric address, and otherwise every interface, on IPv6 if
/// the name has no other address. It may wait for the lookup.
std::string listen_host(const Member& member);

}  // namespace seamgrid
