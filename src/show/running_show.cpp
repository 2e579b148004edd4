#include "show/running_show.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "show/private_file.h"
#include "show/reload.h"
#include "show/setting.h"
#include "show/show_file.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

std::string digest_of(std::string_view text) {
  return fmt::format("{:016x}", XXH3_64bits(text.data(), text.size()));
}

std::string text_of(Id id) { return std::to_string(static_cast<std::uint32_t>(id)); }

/// Empty if it cannot be read.
std::string text_in(const fs::path& file) {
  try {
    return read_text_file(file);
  } catch (const InputError&) {
    return "";
  }
}

/// A full disk must not take a node off the air.
void try_to_save(const fs::path& file, std::string_view text) {
  try {
    if (text_in(file) != text) write_private_file(file, text);
  } catch (const std::exception& error) {
    spdlog::warn("this node may not be able to restart on its last good show file: {}", error.what());
  }
}

}  // namespace

RunningShow::RunningShow(fs::path file, std::string_view node, const std::string& refused_for,
                         NameService names)
    : file_(std::move(file)), given_name_(node), names_(std::move(names)) {
  try {
    if (!refused_for.empty()) throw InputError(refused_for);
    text_ = read_text_file(file_);
    const std::string digest = digest_of(text_);
    if (const std::string note = read(Note::kRefusal); note.starts_with(digest))
      throw InputError(note.substr(digest.size()));
    show_ = parse(text_);
    if (node_in(*show_) == nullptr && follows_crash())
      throw InputError(fmt::format("{} is no longer in the show, and must be stopped", node));
    if (ShowPtr last = earlier_show()) {
      // Panels and lamps keep their set-up while a node is stopped, so a restart may not move numbers either.
      const NodeConfig* was = node_in(*last);
      const NodeConfig* self = node_in(*show_);
      if (was != nullptr && self != nullptr) check_numbering(*show_, *was, *self);
      hold_dropped_cameras(std::move(last));
    }
  } catch (const InputError& error) {
    text_ = read(Note::kCopy);
    if (text_.empty()) throw;
    refuse(error.what());
    show_ = parse(text_);
  }
  if (const NodeConfig* self = node_in(*show_)) id_ = self->id;
}

ShowPtr RunningShow::parse(const std::string& text) {
  Hosts hosts(names_, read(Note::kHosts));
  ShowPtr show = parse_show(text, file_, &hosts);
  hosts_ += hosts.to_text();
  return show;
}

std::string RunningShow::node_name() const { return id_ ? show_->name_of(*id_) : given_name_; }

const NodeConfig* RunningShow::node_in(const Show& show) const {
  if (const NodeConfig* named = lookup_named(show.nodes, given_name_)) return named;
  const std::string last_id = read(Note::kId);
  for (const auto& [id, node] : show.nodes) {
    if (text_of(id) == last_id) return &node;
  }
  return lookup(show.nodes, id_of(given_name_));  // Its first name.
}

ShowPtr RunningShow::earlier_show() try {
  const std::string text = read(Note::kCopy);
  return text.empty() || text == text_ ? nullptr : parse(text);
} catch (const InputError&) {
  return nullptr;
}

void RunningShow::hold_dropped_cameras(ShowPtr last) try {
  const NodeConfig* self = node_in(*last);
  if (self == nullptr || sources_dropped(*last, *show_, self).empty()) return;
  check_reload(*last, *show_, self, std::nullopt);
  text_ = read(Note::kCopy);
  show_ = std::move(last);
  is_undecided_ = true;
} catch (const InputError&) {
  return;  // No reload leads from that file to this one, so the node has been stopped in order to change.
}

bool RunningShow::reload(const NodeConfig& self, std::optional<ShowTime> now, const JudgeRemoval& judge) {
  is_undecided_ = false;
  std::string text;
  ShowPtr next;
  try {
    text = read_text_file(file_);
    next = parse(text);
    check_reload(*show_, *next, nullptr, now);
  } catch (const InputError& error) {
    save(Note::kRefusal, digest_of(text) + error.what());
    refuse(error.what());
    return false;
  }
  // This refusal is not noted, since the restart that it asks for must take up the new file.
  if (const auto cause = restart_cause(*show_, self, *next)) {
    refuse(*cause);
    return false;
  }
  // Nor is this one, since a restart asks again.
  if (const std::string cause = judge && !sources_dropped(*show_, *next, &self).empty() ? judge(next) : "";
      !cause.empty()) {
    refuse(cause);
    return false;
  }
  text_ = std::move(text);
  show_ = std::move(next);
  refusal_.clear();
  note_started();
  return true;
}

void RunningShow::note_refusal(fs::path file, std::string_view node, std::string_view cause) {
  const RunningShow notes(Unread{}, std::move(file), node);
  notes.save(Note::kRefusal, digest_of(text_in(notes.file_)).append(cause));
}

void RunningShow::adopt_refusal() {
  const std::string note = text_in(place_of(Note::kRefusal, node_name()));
  const std::size_t cause_at = digest_of("").size();
  refuse(note.size() > cause_at ? note.substr(cause_at) : "the log of `framelock up` says why");
}

void RunningShow::note_started() {
  save(Note::kCopy, text_);
  if (!hosts_.empty()) save(Note::kHosts, std::exchange(hosts_, ""));
  save(Note::kId, text_of(id_.value()));
  save(Note::kRunning, "running");
  if (refusal_.empty()) forget(Note::kRefusal);
}

void RunningShow::note_stopped() const {
  forget(Note::kRefusal);
  forget(Note::kRunning);
}

/// systemd names the one folder where a unit may write. The show's own `stores` may be the line that is
/// broken.
fs::path RunningShow::notes_folder(const fs::path& file) {
  const char* const state = secure_getenv("STATE_DIRECTORY");
  return (state != nullptr ? fs::path(state) : file.parent_path() / "stores") / ".last-good";
}

fs::path RunningShow::place_of(Note note, std::string_view name) const {
  constexpr std::array kExtensions{".toml", ".refused", ".id", ".running", ".hosts"};
  return notes_folder(file_) /
         (digest_of(fs::absolute(file_).lexically_normal().string() + "\n" + std::string(name)) +
          kExtensions.at(static_cast<std::size_t>(note)));
}

std::set<fs::path> RunningShow::places_of(Note note) const {
  return {place_of(note, given_name_), place_of(note, node_name())};
}

std::string RunningShow::read(Note note) const { return text_in(place_of(note, given_name_)); }

void RunningShow::save(Note note, std::string_view text) const {
  for (const fs::path& place : places_of(note)) try_to_save(place, text);
}

void RunningShow::forget(Note note) const {
  std::error_code ignored;
  for (const fs::path& place : places_of(note)) fs::remove(place, ignored);
}

void RunningShow::refuse(std::string_view cause) {
  refusal_ = fmt::format("The new show file is refused, and the old one stays: {}", cause);
  spdlog::error("{}", refusal_);
}

}  // namespace framelock
