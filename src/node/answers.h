#pragma once

#include "node/parts.h"

namespace seamgrid {

/// Works out the answer to a question, which may take etcd or the disk. `reply` is called once, perhaps from
/// inside this call, unless the node stops first. It fills in the number.
void answer_question(const Parts& parts, const Caller& caller, wire::Question::Body question,
                     const std::function<void(wire::Answer)>& reply);

}  // namespace seamgrid
