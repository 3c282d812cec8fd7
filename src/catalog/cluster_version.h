#pragma once

#include <cstdint>
#include <string_view>

namespace seamgrid {

/// What every node of a cluster understands. The catalog holds it, and it only rises: a new cluster starts at
/// its founders' version, and an older one rises by itself once every member runs a newer program. A node
/// writes a format, sends a message or applies a rule only if the cluster's version includes it.
enum class ClusterVersion : uint32_t {
  k1 = 1,  ///< The first release.
  k2 = 2,  ///< Random identities, version 2 of the rules, and the formats and messages that came with them.
  k3 = 3,  ///< Racks, and the messages that came with them.
  k4 = 4,  ///< The rule `ensemble`, and the formats and messages that came with it.
  k5 = 5,  ///< Models of versions above 5, and the formats and messages that came with them.
  k6 = 6,  ///< The cluster file's `id`, and the formats and messages that came with it.
};

/// The newest that this program understands.
constexpr ClusterVersion kProgramVersion = ClusterVersion::k6;
/// No older program is served or believed, so the catalog of an older cluster is read as being of this
/// version.
constexpr ClusterVersion kOldestProgram = ClusterVersion::k5;

constexpr std::string_view kCallerIsTooOld =
    "this program is from before release 0.4.0, and the cluster is newer; upgrade it, and if it is a node, "
    "stop every older node first";
constexpr std::string_view kNodeIsTooOld =
    "the node runs a release before 0.4.0; stop every node, and then start them all with this release";

}  // namespace seamgrid
