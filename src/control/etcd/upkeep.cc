#include "control/etcd/upkeep.h"

#include "base/log.h"

namespace seamgrid {

Upkeep keep_up(Etcd& etcd, const Member& self) {
  const EtcdCondition found = etcd.condition(self);
  if (found.file_bytes >= UpkeepPolicy::kLargeBytes &&
      found.file_bytes >= found.used_bytes + UpkeepPolicy::kWorthFreeing) {
    log_warning("etcd: rewriting its file, which uses {} of its {} MiB", found.used_bytes >> 20,
                found.file_bytes >> 20);
    etcd.defragment(self);
  }
  if (!found.has_alarm) return Upkeep::kNothingAmiss;
  if (found.used_bytes >= UpkeepPolicy::kFullBytes) return Upkeep::kFull;
  for (const std::string& alarm : etcd.disarm(self)) log_warning("etcd: ended its alarm {}", alarm);
  return Upkeep::kDisarmed;
}

}  // namespace seamgrid
