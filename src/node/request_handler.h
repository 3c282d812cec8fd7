#pragma once

#include "node/parts.h"

namespace seamgrid {

/// Works out the response to a request, which may take etcd or the disk. `reply` is called once, perhaps from
/// inside this call, unless the node stops first. It fills in the number.
void handle_request(const Parts& parts, const Caller& caller, wire::Request::Body request,
                    const std::function<void(wire::Response)>& reply);

}  // namespace seamgrid
