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

}  // namespace
}  // namespace seamgrid
