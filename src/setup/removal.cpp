#include "setup/removal.h"

#include "show/setting.h"
#include "show/version_mark.h"
#include "wire/codec.h"

namespace framelock {
namespace {

constexpr const char* kRemovalRecord = "removal";

}  // namespace

std::optional<Removal> saved_removal(const Records& records) {
  const std::optional<Buffer> record = records.get(kRemovalRecord);
  return record ? decode<Removal>(*record) : std::nullopt;
}

void save_removal(Records& records, const Removal& removal) {
  records.put(kRemovalRecord, encode(removal), {});
}

void forget_removal(Records& records) {
  if (records.get(kRemovalRecord)) records.put(kRemovalRecord, std::nullopt, {});
}

bool adds_again(const OwnFile& copy, const Records& records, ShowId show, Id node, std::uint64_t lacking) try {
  // A file that is put in force by a reload gets no new mark.
  return copy.show() && copy.show()->nodes.contains(node) &&
         (saved_removal(records).value_or(Removal{}).copy_lacked_node ||
          marked_version(read_text_file(copy.path()), show) >= lacking);
} catch (const InputError&) {
  return false;
}

}  // namespace framelock
