#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <optional>

namespace seamgrid {

/// Of a node's disk, or of its journal's if that is another and fuller. It may block.
inline std::optional<uint64_t> free_bytes_of_node(const std::filesystem::path& data_dir) {
  std::error_code ignored;  // A failure gives the greatest number.
  const uint64_t free =
      std::min(space(data_dir, ignored).available, space(data_dir / "journal", ignored).available);
  return free != UINT64_MAX ? std::optional(free) : std::nullopt;
}

constexpr const char* kTroubleOfReserve = "its disk is full, but for the reserve of 512 MiB";

/// Of a disk's free bytes, those that users' data may take. The rest is left for etcd's log and snapshots,
/// and the journal's spare segments.
constexpr uint64_t beyond_reserve(uint64_t free_bytes) {
  return free_bytes - std::min(free_bytes, uint64_t{512} << 20);
}

/// Of the bytes that the journal may grow to, those that may be unread. Unfinished windows may pass that
/// bound twice over, and half of a journal may be rounds that have been read.
constexpr uint64_t unread_share(uint64_t room) { return room / 4; }

}  // namespace seamgrid
