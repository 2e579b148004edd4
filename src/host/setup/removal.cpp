#include "setup/removal.h"

#include "show/changes/version_mark.h"
#include "show/setting.h"
#include "wire/codec.h"

namespace framelock {
namespace {

constexpr const char* kRemovalRecord = "removal";

struct Removal {
  Dismissal dismissal;
  std::string copy;  ///< Empty if it could not be read.
  bool copy_lacked_node = false;
};

std::optional<Removal> read_removal(const Records& records) {
  const std::optional<Buffer> record = records.get(kRemovalRecord);
  return record ? decode<Removal>(*record) : std::nullopt;
}

std::string text_of(const OwnFile& copy) try {
  return read_text_file(copy.path());
} catch (const InputError&) {
  return {};
}

}  // namespace

std::optional<Dismissal> saved_removal(const Records& records) {
  const std::optional<Removal> removal = read_removal(records);
  return removal ? std::optional(removal->dismissal) : std::nullopt;
}

void save_removal(Records& records, const Dismissal& dismissal, const OwnFile& copy, Id node) {
  const Removal removal{dismissal, text_of(copy), copy.show() && !copy.show()->nodes.contains(node)};
  records.put(kRemovalRecord, encode(removal), {});
}

void forget_removal(Records& records) {
  if (records.get(kRemovalRecord)) records.put(kRemovalRecord, std::nullopt, {});
}

bool is_about_to_return(NodeShow& show, const Dismissal& dismissal) {
  const OwnFile& copy = show.own_file();
  if (!copy.show() || !copy.show()->nodes.contains(show.self().id)) return false;
  const std::optional<Removal> removal = read_removal(show.records());
  if (removal && removal->copy_lacked_node) return true;  // A reload gives a file no new mark.
  const std::string text = text_of(copy);
  if (without_marks(text) != text) return marked_version(text, show.version().show) >= dismissal.edited_in;
  // A file that a program writes does not say how old it is. It is new if this machine has not had it before.
  if (removal) return text != removal->copy;
  return show.version().number == 0 || copy.has_unused_edit();
}

}  // namespace framelock
