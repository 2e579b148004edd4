#include "setup/own_file.h"

#include "io/record_folder.h"
#include "setup/edited_addresses.h"
#include "setup/home.h"
#include "setup/named_listeners.h"
#include "show/change.h"
#include "show/digest.h"
#include "show/edits.h"
#include "show/input_error.h"
#include "show/reload.h"
#include "show/secrets.h"
#include "show/setting.h"
#include "show/version_mark.h"
#include "wire/codec.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

/// Of what a person writes, and the name service says.
Digest written_digest(const ShowFile& file) {
  return digest_of(ShowFile{.text = file.text, .hosts = file.hosts});
}

bool moves_several_stores(const Show& before, const Show& after) {
  return std::ranges::count_if(after.nodes, [&](const auto& node) {
           const NodeConfig* const was = lookup(before.nodes, node.first);
           return node.second.role == Role::kRouter && was != nullptr && was->store != node.second.store;
         }) > 1;
}

std::uint64_t digest_without_addresses(Show show) {
  for (auto& node : show.nodes) node.second.paths.clear();
  return digest_of(show);
}

bool has_schedules(const fs::path& store) {
  return ::access((store / "schedule.db").c_str(), R_OK | W_OK) == 0;
}

/// If `sdp` beside the show file cannot be made, as on a read-only mount, it is in the state folder.
ShowPtr with_writable_sdp(ShowPtr show, const fs::path& origin, Id node) {
  const NodeConfig* const self = lookup(show->nodes, node);
  const fs::path beside = fs::absolute(origin.parent_path() / "sdp").lexically_normal();
  if (self == nullptr || self->role != Role::kReceiver || ::access(beside.c_str(), F_OK) == 0 ||
      ::access(beside.parent_path().c_str(), W_OK) == 0)
    return show;
  const fs::path folder = fs::absolute(state_folder(origin) / "sdp").lexically_normal();
  const auto move = [&](fs::path& file) {
    const fs::path within = file.lexically_relative(beside);
    if (!within.empty() && *within.begin() != "..") file = folder / within;
  };
  Show moved = *show;
  for (auto& [id, output] : moved.outputs) {
    for (HandOff& hand_off : output.hand_offs) move(hand_off.sdp);
    for (RecorderConfig& recorder : output.recorders) move(recorder.sdp);
    for (Delivery& delivery : output.deliveries) {
      for (RtpOutput& rtp : delivery.rtp) move(rtp.sdp);
    }
  }
  return std::make_shared<const Show>(std::move(moved));
}

ShowPtr read_for_node(const Version& version, const LocalSettings& local) {
  return with_writable_sdp(read_show(version, local), local.origin, local.node);
}

}  // namespace

OwnFile::OwnFile(fs::path path, Id node, Records& records, NameService names)
    : path_(std::move(path)), node_(node), records_(records), names_(std::move(names)) {
  if (const auto record = records.get(kOwnNoteRecord)) note_ = decode<OwnNote>(*record);
}

void OwnFile::read(const ShowFile& in_force) try {
  show_ = nullptr;
  has_unused_edit_ = false;
  error_.clear();
  if (std::error_code unknown; fs::status(path_, unknown).type() == fs::file_type::not_found) return;
  const Version own{.file = pack_show_without_stills(path_, &in_force, names_)};
  const ShowPtr show = read_show(own, {path_});
  const NodeConfig* const self = lookup(show->nodes, node_);
  const auto has_bind = [](const Endpoint& end) { return end.bind != end.address; };
  const bool binds = self != nullptr && std::ranges::any_of(self->paths, has_bind);
  LocalValues values =
      local_values(*show, path_, node_, binds ? paths_in_block(own.file, path_, node_) : std::set<Path>());
  if (self != nullptr && !own.file.hosts.empty()) values.merge(names_of_listeners(own.file, path_, node_));
  // A slip in `secrets` must not keep the node from starting again.
  if (self != nullptr && note_ && differences(values, migrated(*note_, {}).values).contains(kSecretsSetting))
    load_bundle(*show, *self);
  marked_text_ = read_text_file(path_);
  file_ = own.file;
  values_ = std::move(values);
  show_ = show;
  digest_ = written_digest(own.file);
} catch (const InputError& error) {
  error_ = error.what();
}

ShowPtr OwnFile::read_earlier(const std::string& text) const try {
  if (text == file_.text) return show_;
  return read_show({.file = {.text = text, .hosts = file_.hosts, .pins = file_.pins}}, {path_});
} catch (const InputError&) {
  return nullptr;
}

void OwnFile::take_values(OwnNote& note, const Show& plain, Moment moment) const {
  // A copy that has only caught up with the last version has not been edited.
  for (const auto& [key, value] : last_plain_ ? local_values(*last_plain_, path_, node_) : LocalValues()) {
    const std::string* const own = lookup(values_, key);
    if (is_of_a_feed(key) && own != nullptr && *own == value) note.values[key] = note.inherited[key] = value;
  }
  LocalValues edits = differences(values_, note.values);
  // A note of format 5's time has a block of binds path by path.
  if (!differences(local_values(*show_, path_, node_), note.values).contains(kBindSetting))
    edits.erase(kBindSetting);
  if (moment == Moment::kNewVersion && !values_that_differ(plain, {path_, node_, edits}).empty()) return;
  for (const auto& [key, value] : edits) note.inherited.erase(key);
  // A copy that has lost the node says nothing of it.
  if (show_->nodes.contains(node_)) note.values.clear();
  for (const auto& [key, value] : values_) note.values[key] = value;
  std::erase_if(note.inherited, [&](const auto& value) { return !note.values.contains(value.first); });
}

bool OwnFile::is_left_over() const {
  if (marked_version(marked_text_, show_id_) > 1) return false;
  if (records_.get(kJoinedInPlaceRecord)) return true;
  return std::ranges::any_of(Home::all_for(path_), [&](const Home& home) {
    const auto record =
        home.show() != show_id_ ? RecordFolder::read(home.folder(), kOwnNoteRecord) : std::nullopt;
    const std::optional<OwnNote> note = record ? decode<OwnNote>(*record) : std::nullopt;
    const ShowPtr then = note ? read_earlier(note->taken_text) : nullptr;
    return then && !has_catalogue_moved(*show_, *then);
  });
}

void OwnFile::take_addresses(OwnNote& note, const Version& version, const Show& plain) const {
  if (const ShowPtr before = read_earlier(note.taken_text)) {
    note_edits(note.addresses, *before, *show_, plain);
  } else if (has_show_moved(*show_, plain, node_, is_marked_since(version.file) && !is_left_over())) {
    note_edits(note.addresses, plain, *show_, plain);
  }
  note.taken_text = file_.text;
}

OwnNote OwnFile::next_note(const Version& version, const Show& plain, Moment moment) const {
  OwnNote note = note_.value_or(OwnNote{});
  drop_outdated(note.addresses, plain);
  if (show_) {
    const bool is_first_reading = note.own == Digest{};
    if (matches_ || is_first_reading) {
      // The first version was made from the file beside the key, which has since been edited.
      const bool was_first = !matches_ && version.number == 1 && has_show_key(show_->secrets);
      const ShowFile& own = was_first ? version.file : file_;
      note.own = written_digest(own);
      note.own_text = own.text;
      if (was_first) note.taken_text = own.text;
      if (matches_ || was_first) note.matched = written_digest(version.file);
    }
    take_values(note, plain, moment);
    if (matches_) {
      note.addresses.clear();
      note.taken_text = file_.text;
    } else if (moment != Moment::kNewVersion && moment != Moment::kReload) {
      take_addresses(note, version, plain);
    } else if (last_plain_ && digest_of(*show_) == digest_of(*last_plain_)) {
      note.taken_text = file_.text;
    }
  }
  const LocalValues usual = local_values(plain, path_, node_);
  for (const auto& [key, value] : usual) {
    const std::string* const own = lookup(note.values, key);
    if (is_of_a_feed(key) && (note.inherited.contains(key) || (own != nullptr && *own == value)))
      note.inherited[key] = value;
  }
  // Where the copy is silent, these stay where the node first had them.
  for (const char* key : {kSecretsSetting, kStoreSetting, kNmosStoreSetting}) {
    const std::string* const last = note_ ? lookup(note_->values, key) : nullptr;
    if (usual.contains(key))
      note.values.emplace(key, last != nullptr && !last->empty() ? *last : usual.at(key));
  }
  return note;
}

ShowPtr OwnFile::lay_over(const Version& version, Moment moment) {
  ShowPtr plain = read_show(version, {path_});
  show_id_ = version.show;
  matches_ = show_ && digest_of(*show_) == digest_of(*plain);
  if (note_) {
    // A later version may have other names.
    if (key_by_id(*note_, *plain)) records_.put(std::string(kOwnNoteRecord), encode(*note_), {});
    keep_old_addresses(*note_, *plain);
    note_ = migrated(*note_, version.number > 0 ? local_values(*plain, path_, node_) : LocalValues());
  }
  has_unused_edit_ = find_unused_edit();

  // A setting that is as the version's is left to that, so that it follows its host name.
  const auto differing = [&](const OwnNote& note) {
    const LocalValues own = with_added_recorders(note.settings(), *plain, node_);
    return values_that_differ(*plain,
                              {path_, node_, with_names_at(own, own, read_host_table(version.file.hosts))});
  };
  const auto values_of = [&](const OwnNote& note) {
    LocalValues values = with_names_at(differing(note), note.values, hosts_);
    for (const auto& [key, address] : note.addresses) values[key] = address.edited;
    return values;
  };
  const auto with = [&](const LocalValues& values) -> ShowPtr {
    if (values.empty() && hosts_.empty()) return with_writable_sdp(plain, path_, node_);
    try {
      return read_for_node(version, {path_, node_, values, write_host_table(hosts_)});
    } catch (const InputError&) {
      return read_for_node(version, {path_, node_, values});  // It has given a name's old address to another.
    }
  };
  if (version.number == 0) return with({});
  const OwnNote note = next_note(version, *plain, moment);
  const LocalValues values = values_of(note);
  ShowPtr show = with(values);
  if (const LocalValues last = note_ ? values_of(*note_) : values;
      values != last && show->nodes.contains(node_)) {
    ShowPtr before = with(last);
    const NodeConfig& was = before->nodes.at(node_);
    const bool is_reload = moment == Moment::kReload || moment == Moment::kReloadWhileCutOff;
    if (const auto cause = is_reload ? why_restart(*before, was, *show) : std::nullopt)
      throw InputError(*cause);
    // One router may start on an empty store, and catch up. Several at once would lose the schedule.
    const bool lacks_consent =
        moment == Moment::kStartAfterCrash ||
        (moment == Moment::kNewVersion &&
         (version.file.approval.is_off_air || (last_plain_ && moves_several_stores(*last_plain_, *plain)) ||
          differing_.contains(kStoreSetting)));
    if (lacks_consent && has_schedules(was.store) && !has_schedules(show->nodes.at(node_).store)) {
      matches_ = false;
      has_unused_edit_ = true;
      differing_ = differing(*note_);
      laid_over_ = last;
      return before;
    }
  }
  if (note != note_) records_.put(std::string(kOwnNoteRecord), encode(note_.emplace(note)), {});
  has_unused_edit_ = find_unused_edit();
  differing_ = differing(note);
  laid_over_ = values;
  if (version.number > 0) last_plain_ = plain;
  return show;
}

bool OwnFile::find_unused_edit() const {
  if (matches_ || !is_edited()) return false;
  const ShowPtr unedited = read_earlier(note_->own_text);
  const ShowPtr taken = read_earlier(note_->taken_text);
  return !unedited || !taken || digest_of(*taken) != digest_of(*show_) ||
         digest_without_addresses(*unedited) != digest_without_addresses(*show_);
}

bool OwnFile::is_marked_since(const ShowFile& file) const {
  return marked_version(marked_text_, show_id_) >= last_edited_in(file);
}

ShowPtr OwnFile::with_hosts(const Version& version, const HostTable& hosts) const {
  return read_for_node(version,
                       {path_, node_, note_ ? with_names_at(laid_over_, note_->values, hosts) : laid_over_,
                        write_host_table(hosts)});
}

HostTable OwnFile::own_hosts() const {
  HostTable hosts = show_ ? hosts_of_listeners(values_) : HostTable();
  if (note_) hosts.merge(hosts_of_listeners(note_->values));
  return hosts;
}

bool OwnFile::is_edited() const { return show_ && note_ && note_->own != digest_; }

bool OwnFile::is_text_of(const ShowFile& file) const { return show_ && digest_ == written_digest(file); }

bool OwnFile::was_made_from(const ShowFile& file) const {
  return note_ && note_->matched == written_digest(file);
}

}  // namespace framelock
