#include "control/etcd/last_reading.h"

#include "base/log.h"
#include "catalog/history.h"

namespace seamgrid {

std::optional<LastChanges> LastReading::ask(uint64_t base) {
  wanted_for_ = base;
  return read_for_ == base ? std::optional(changes_.get()) : std::nullopt;
}

void LastReading::step(const DiskAge& disk) {
  const uint64_t base = wanted_for_;
  if (base == read_for_ || server_.running()) return;
  changes_.set(read(disk));
  read_for_ = base;
  log_info("etcd: stopped for a recovery, which gets the last changes in its files");
}

LastChanges LastReading::read(const DiskAge& disk) const {
  const Catalog own = copy_.read([](const IndexedCatalog& copy) { return *copy; });
  LastChanges changes{.is_old = disk.known_old};
  // An interrupted recovery may have set the data aside, and founded nothing in its place.
  for (const Path& folder : server_.data_folders()) {
    try {
      const EtcdReplay replay = replay_etcd(folder);
      const Catalog head = keys_.read(replay.list(keys_.metadata(), replay.revision));
      if (head.revision == 0 || (own.revision != 0 && head.founding != own.founding)) continue;
      const bool is_ahead = head.revision > own.revision && ancestry(own, head) == Ancestry::kDescendant;
      if (is_ahead) {
        changes.committed = advanced(own, replay, replay.committed);
        if (replay.revision > changes.committed->etcd_revision())
          changes.with_tail = advanced(*changes.committed, replay, replay.revision);
      }
      changes.log_end = replay.log_end;
      changes.is_intact = !disk.known_old && !disk.is_suspect && !server_.data_is_behind();
      break;
    } catch (const std::exception& error) {
      log_warning("can't read the last changes in {}: {}", folder.string(), error.what());
      changes.failure = error.what();
      break;
    }
  }
  return changes;
}

// It takes the changes where it can, and not the whole store: nothing has checked that, and a stream that it
// lacked would pass for deleted.
Catalog LastReading::advanced(const Catalog& from, const EtcdReplay& replay, uint64_t revision) const {
  if (revision <= from.etcd_revision()) return from;
  if (from.revision == 0 || from.etcd_revision() < replay.compacted) {
    Catalog whole = keys_.read(replay.list(keys_.all(), revision));
    check_records_agree(from, whole);
    return whole;
  }
  std::vector<EtcdEntry> changes;
  std::ranges::copy_if(replay.writes, std::back_inserter(changes), [&](const EtcdEntry& entry) {
    return from.etcd_revision() < entry.written && entry.written <= revision &&
           entry.key.starts_with(keys_.all());
  });
  Catalog start = from;  // A saved copy has only the sum of the nodes' deletions.
  start.deleted_by = keys_.read(replay.list(keys_.deletion_counts(), from.etcd_revision())).deleted_by;
  const CatalogUpdate update = keys_.update(start, changes, revision);
  IndexedCatalog catalog(std::move(start));
  catalog.apply(update);
  return *catalog;
}

}  // namespace seamgrid
