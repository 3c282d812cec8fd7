#include "catalog/history.h"

#include <gtest/gtest.h>

#include "base/error.h"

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

}  // namespace
}  // namespace seamgrid
