#include "setup/own_file.h"

#include "show/change.h"
#include "show/digest.h"
#include "show/input_error.h"
#include "show/reload.h"
#include "show/secrets.h"
#include "wire/codec.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kNoteRecord = "show/own-file";

/// Of what a person writes, and the name service says.
Digest written_digest(const ShowFile& file) {
  return digest_of(ShowFile{.text = file.text, .hosts = file.hosts});
}

/// Those of `values` that `others` has otherwise.
LocalValues differences(const LocalValues& values, const LocalValues& others) {
  LocalValues differ;
  for (const auto& [key, value] : values) {
    if (const std::string* other = lookup(others, key); other != nullptr && *other != value)
      differ[key] = value;
  }
  return differ;
}

void drop_addresses(LocalValues& values) {
  std::erase_if(values, [](const auto& value) { return is_address_setting(value.first); });
}

bool has_schedules(const fs::path& store) {
  return ::access((store / "schedule.db").c_str(), R_OK | W_OK) == 0;
}

}  // namespace

OwnFile::OwnFile(fs::path path, Id node, Records& records, NameService names)
    : path_(std::move(path)), node_(node), records_(records), names_(std::move(names)) {
  if (const auto record = records.get(kNoteRecord)) note_ = decode<Note>(*record);
}

void OwnFile::read(const ShowFile& in_force) try {
  show_ = nullptr;
  error_.clear();
  if (std::error_code unknown; fs::status(path_, unknown).type() == fs::file_type::not_found) return;
  const Version own{.file = pack_show_without_stills(path_, &in_force, names_)};
  const ShowPtr show = read_show(own, {path_});
  const NodeConfig* const self = lookup(show->nodes, node_);
  // A slip in `secrets` must not keep the node from starting again.
  const LocalValues values = local_values(*show, path_, node_);
  if (self != nullptr && note_ && differences(values, note_->seen).contains(std::string(kSecretsSetting)))
    load_bundle(*show, *self);
  show_ = show;
  digest_ = written_digest(own.file);
} catch (const InputError& error) {
  error_ = error.what();
}

OwnFile::Note OwnFile::next_note(const Version& version, const Show& plain, Moment moment) const {
  Note note = note_.value_or(Note{});
  // They were for meeting the routers, and the version that has come from those knows better.
  if (moment == Moment::kNewVersion) drop_addresses(note.differ);
  if (!show_) return note;

  const LocalValues usual = local_values(plain, path_, node_);
  LocalValues own = local_values(*show_, path_, node_);
  if (matches_) return {digest_, written_digest(version.file), own, differences(own, usual)};
  if (!note_) {
    // The first version was made from the file beside the key, which has since been edited.
    if (version.number == 1 && has_show_key(show_->secrets))
      return {written_digest(version.file), written_digest(version.file), own, differences(own, usual)};
    note = {.own = digest_, .seen = own, .differ = differences(own, usual)};
    drop_addresses(note.differ);
    return note;
  }
  if (moment == Moment::kNewVersion) return note;
  if (moment == Moment::kReload) drop_addresses(own);
  for (const auto& [key, value] : differences(own, note.seen)) note.differ[key] = value;
  for (const auto& [key, value] : own) note.seen[key] = value;
  return note;
}

ShowPtr OwnFile::lay_over(const Version& version, Moment moment) {
  ShowPtr plain = read_show(version, {path_});
  matches_ = show_ && digest_of(*show_) == digest_of(*plain);

  const auto with = [&](const LocalValues& values) -> ShowPtr {
    if (values.empty() && hosts_.empty()) return plain;
    try {
      return read_show(version, {path_, node_, values, write_host_table(hosts_)});
    } catch (const InputError&) {
      return read_show(version, {path_, node_, values});  // It has given a name's old address to another.
    }
  };
  if (version.number == 0) return with({});
  Note note = next_note(version, *plain, moment);
  ShowPtr show = with(note.differ);
  if (const LocalValues last = note_.value_or(Note{}).differ;
      note.differ != last && show->nodes.contains(node_)) {
    ShowPtr before = with(last);
    const NodeConfig& was = before->nodes.at(node_);
    const auto cause = moment == Moment::kReload ? why_restart(*before, was, *show) : std::nullopt;
    if (cause) throw InputError(*cause);
    if (moment == Moment::kStartAfterCrash && has_schedules(was.store) &&
        !has_schedules(show->nodes.at(node_).store)) {
      matches_ = false;
      laid_over_ = last;
      return before;
    }
  }
  if (note != note_ && (note_ || show_))
    records_.put(std::string(kNoteRecord), encode(note_.emplace(note)), {});
  laid_over_ = note.differ;
  return show;
}

ShowPtr OwnFile::with_hosts(const Version& version, const HostTable& hosts) const {
  return read_show(version, {path_, node_, laid_over_, write_host_table(hosts)});
}

bool OwnFile::is_edited() const { return show_ && note_ && note_->own != digest_; }

bool OwnFile::is_text_of(const ShowFile& file) const { return show_ && digest_ == written_digest(file); }

bool OwnFile::was_made_from(const ShowFile& file) const {
  return note_ && note_->matched == written_digest(file);
}

}  // namespace framelock
