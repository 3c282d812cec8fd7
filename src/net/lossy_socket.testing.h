#pragma once

#include <linux/filter.h>
#include <sys/socket.h>

#include <array>

#include "base/error.h"

namespace seamgrid {

/// From now on that TCP socket silently loses what arrives: all of it, or only what comes from that port.
inline void lose_packets(int socket, uint16_t from_port = 0) {
  std::array<sock_filter, 4> steps{{
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 0),  // The sender's port.
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, from_port, 0, static_cast<uint8_t>(from_port == 0 ? 0 : 1)),
      BPF_STMT(BPF_RET | BPF_K, 0),
      BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
  }};
  const sock_fprog filter{steps.size(), steps.data()};
  SG_CHECK(setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) == 0);
}

}  // namespace seamgrid
