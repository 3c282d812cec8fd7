#include "catalog/history.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "base/pack.h"

namespace seamgrid {
namespace {

TEST(History, SeesAJobOrARevocationThatAStoreHasLost) {
  const Catalog copy{.revision = 2000,
                     .members = {{0, {0}}, {1, {1}}},
                     .users = {{"ada", {.name = "ada", .key_id = "k", .revoked = true}}},
                     .jobs = {{"j", {.id = "j", .runs = {{.tag = 1}}}}}};
  check_records_agree(copy, copy);
  for (void (*const lose)(Catalog&) :
       {+[](Catalog& store) { store.jobs.clear(); }, +[](Catalog& store) { store.members.erase(1); },
        +[](Catalog& store) { store.users.at("ada").revoked = false; }}) {
    Catalog store = copy;
    lose(store);
    EXPECT_THROW(check_records_agree(copy, store), Error);
    store.revision++;  // Then somebody may have meant it.
    check_records_agree(copy, store);
  }
}

TEST(History, ACopyThatTheSecondReleaseSavedAgreesWithoutTheStreamsSizes) {
  const Catalog copy{.revision = 2000, .streams = {{128, {.id = 128, .name = "a", .placement = 128}}}};
  Catalog store = copy;
  store.streams.at(128).reserved_bytes = store.streams.at(128).model_bytes = 500;
  check_records_agree(copy, store);
  store.streams.at(128).name = "b";
  EXPECT_THROW(check_records_agree(copy, store), Error);
}

/// As a release that knows only so many of its fields would save it.
template <class Record>
Record cut_to(uint32_t fields, const Record& record) {
  const Bytes whole = pack(record);
  const msgpack::object_handle parsed = msgpack::unpack(text_of(whole).data(), whole.size());
  msgpack::object list = parsed.get();
  list.via.array.size = std::min(list.via.array.size, fields);
  msgpack::sbuffer cut;
  msgpack::pack(cut, list);
  return unpack<Record>(bytes_of(std::string_view(cut.data(), cut.size())));
}

/// Sets every number, flag and text, those that are yet to be added included.
template <class Value>
void fill(Value& value) {
  if constexpr (HasFields<Value>) {
    std::apply([](auto&... field) { (fill(field), ...); }, value.fields());
  } else if constexpr (std::is_assignable_v<Value&, int>) {
    value = 1;
  }
}

TEST(History, NoFieldThatAnEarlierReleaseDropsShowsDamage) {
  Catalog store{.revision = 2000, .jobs = {{"j", {.runs = {{}}}}}};
  fill(store.streams[1]);
  fill(store.members[1]);
  fill(store.users["ada"]);
  fill(store.jobs["j"].runs[0]);
  for (uint32_t added = 0; added < 32; ++added) {  // To those of the first release that had the record.
    Catalog copy = store;
    copy.streams[1] = cut_to(10 + added, store.streams[1]);
    copy.streams[1].token = 1;  // See `convert_stored`.
    copy.members[1] = cut_to(8 + added, store.members[1]);
    copy.users["ada"] = cut_to(4 + added, store.users["ada"]);
    copy.jobs["j"].runs[0] = cut_to(13 + added, store.jobs["j"].runs[0]);
    EXPECT_NO_THROW(check_records_agree(copy, store)) << added;
  }
}

}  // namespace
}  // namespace seamgrid
