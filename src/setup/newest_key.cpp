#include "setup/newest_key.h"

#include "wire/codec.h"

namespace framelock {
namespace {

constexpr std::string_view kNewestKeyRecord = "show/key";

}  // namespace

ShowIdentity keep_newest_key(Records& records, const ShowIdentity& offered) {
  const auto record = records.get(kNewestKeyRecord);
  const std::optional<ShowIdentity> known = record ? decode<ShowIdentity>(*record) : std::nullopt;
  if (known && known->id != offered.id) return offered;
  if (known && known->key_date >= offered.key_date) return *known;
  records.put(std::string(kNewestKeyRecord), encode(offered), {});
  return offered;
}

}  // namespace framelock
