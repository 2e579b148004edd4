#include "show/running_show.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <fstream>

#include "show/private_file.h"
#include "show/secrets.h"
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

void save_note(const fs::path& file, std::string_view text) {
  if (text_in(file) != text) write_private_file(file, text);
}

fs::path mark_of(fs::path place, std::string_view text) { return place += "." + digest_of(text); }

std::vector<fs::path> marks_at(const fs::path& place) {
  std::vector<fs::path> marks;
  std::error_code unreadable;
  for (const fs::path& file : fs::directory_iterator(place.parent_path(), unreadable)) {
    if (file.stem() == place.filename()) marks.push_back(file);
  }
  return marks;
}

void remove_marks(const fs::path& place, const fs::path& but = {}) {
  std::error_code ignored;
  for (const fs::path& mark : marks_at(place)) {
    if (mark != but) fs::remove(mark, ignored);
  }
}

/// The text of the InputError that it throws, if any.
template <class Check>
std::string objection(const Check& check) try {
  check();
  return "";
} catch (const InputError& error) {
  return error.what();
}

bool has_bundle(const Show& show, const NodeConfig& node) {
  return objection([&] { load_bundle(show, node); }).empty();
}

bool sends_any(const Show& show, const NodeConfig& node, const DroppedSources& dropped) {
  return std::ranges::any_of(dropped, [&](const auto& loser) {
    return std::ranges::any_of(
        loser.second, [&](Id id) { return show.flows.contains(id) && node.sends(show.flows.at(id)); });
  });
}

bool have_same_bytes(const fs::path& one, const fs::path& other) {
  std::ifstream first(one, std::ios::binary);
  std::ifstream second(other, std::ios::binary);
  using Reader = std::istreambuf_iterator<char>;
  return std::equal(Reader(first), Reader(), Reader(second), Reader());
}

bool can_use_schedule(const fs::path& store) {
  return ::access((store / "schedule.db").c_str(), R_OK | W_OK) == 0;
}

/// Whether the router's old store has gone, cannot be written, or has been copied whole to its new one.
bool has_left_store(const NodeConfig& was, const NodeConfig& router) {
  const auto is_copied = [&](const char* file) {
    return have_same_bytes(was.store / file, router.store / file);
  };
  return was.store != router.store &&
         (!can_use_schedule(was.store) || (is_copied("schedule.db") && is_copied("schedule.db-wal")));
}

/// A node that stayed on a store which a person has left would start blank, or save what its next start
/// loses. Only a router's store shows this, so other nodes go by the routers on their machine.
bool have_stores_moved(const Show& from, const Show& to, const NodeConfig& was, const NodeConfig& self) {
  if (was.role == Role::kRouter) return has_left_store(was, self);
  if (was.store == self.store && was.nmos.store == self.nmos.store) return false;
  return std::ranges::any_of(to.nodes, [&](const auto& entry) {
    const NodeConfig* before = lookup(from.nodes, entry.first);
    return before != nullptr && before->role == Role::kRouter && can_use_schedule(entry.second.store) &&
           has_left_store(*before, entry.second);
  });
}

}  // namespace

RunningShow::RunningShow(fs::path file, std::string_view node, ShowTime now, const Ask& ask,
                         const std::string& refused_for, NameService names)
    : file_(std::move(file)), given_name_(node), names_(std::move(names)) {
  Reading last = read_copy();
  last_show_ = last.show;
  try {
    if (!refused_for.empty()) throw InputError(refused_for);
    running_ = read_file();
    if (last.show) check_start(last, running_, now, ask);
  } catch (const InputError& error) {
    if (!last.show) throw;
    refuse(error.what());
    running_ = std::move(last);
  }
  if (const NodeConfig* self = node_in(*show())) id_ = self->id;
}

void RunningShow::check_start(const Reading& last, const Reading& next, ShowTime now, const Ask& ask) {
  const Show& from = *last.show;
  const Show& to = *next.show;
  const NodeConfig* was = node_in(from);
  const NodeConfig* self = node_in(to);
  if (has_unsaved(next.text)) return;
  if (self == nullptr && follows_crash())
    throw InputError(fmt::format("{} is no longer in the show, and must be stopped", given_name_));
  if (was == nullptr || self == nullptr || (last.text == next.text && last.hosts == next.hosts)) return;
  check_secrets(from, to, *self);
  // Panels and lamps keep their set-up while a node is stopped, so a restart may not move numbers either.
  check_numbering(to, *was, *self);
  if (has_bundle(to, *self) && !has_bundle(from, *was)) return;

  const std::string bar = objection([&] { check_reload(from, to, nullptr, now); });
  const DroppedSources dropped = sources_dropped(from, to);
  if (bar.empty() && dropped.empty()) return;
  // The routers cannot tell two files apart that have one digest, and old addresses may now be another
  // node's.
  const bool differs = from.digest != to.digest;
  const bool can_ask =
      differs && std::ranges::equal(was->paths, self->paths, {}, &Endpoint::bind, &Endpoint::bind);
  const RoutersWord word = can_ask ? ask(last.show, was->id, next.show) : RoutersWord{};
  const std::string cause = bar.empty() ? word.refusal : bar;
  // A crash is no consent to an edit. But the copy is no refuge once its hosts or stores have moved.
  const bool must_resume =
      follows_crash() && last.text != next.text && !have_stores_moved(from, to, *was, *self);
  // Silence may mean that this node is cut off. What it sends may then be on air, and it can follow later.
  const bool may_be_on_air =
      word.is_old_on_air || must_resume || (bar.empty() && sends_any(from, *was, dropped));
  if (word.is_taken || cause.empty() || !may_be_on_air) return;
  if (differs) put_off_ = next;
  if (!word.is_old_on_air) last_resort_ = next;
  throw InputError(cause);
}

bool RunningShow::give_way() {
  if (!last_resort_.show) return false;
  running_ = std::exchange(last_resort_, {});
  put_off_ = {};
  refusal_.clear();
  return true;
}

RunningShow::Reading RunningShow::parse(std::string text, Hosts hosts) const {
  ShowPtr show = parse_show(text, file_, &hosts);
  return {std::move(text), hosts.to_text(), std::move(show)};
}

RunningShow::Reading RunningShow::read_file() const {
  return parse(read_text_file(file_),
               Hosts(names_, running_.hosts.empty() ? read(Note::kHosts) : running_.hosts));
}

RunningShow::Reading RunningShow::read_copy() const try {
  return parse(read(Note::kCopy), Hosts::as_remembered(names_, read(Note::kHosts)));
} catch (const InputError&) {
  return {};
}

std::vector<ShowPtr> RunningShow::copies_of(const fs::path& file) {
  std::multimap<fs::file_time_type, ShowPtr> copies;
  const RunningShow notes(Unread{}, file, "");
  std::error_code unreadable;
  for (const fs::directory_entry& entry :
       fs::directory_iterator(notes.place_of(Note::kCopy, "").parent_path(), unreadable)) {
    const fs::path& copy = entry.path();
    if (copy.extension() != ".toml") continue;
    objection([&] {
      Hosts hosts = Hosts::as_remembered(ask_system, text_in(fs::path(copy).replace_extension(".hosts")));
      const ShowPtr show = parse_show(read_text_file(copy), file, &hosts);
      // Other shows' copies share the folder.
      const auto keeps_it = [&](Id id) { return notes.place_of(Note::kCopy, show->name_of(id)) == copy; };
      if (std::ranges::any_of(show->node_order, keeps_it))
        copies.emplace(entry.last_write_time(unreadable), show);
    });
  }
  std::vector<ShowPtr> shows;
  for (const auto& [time, show] : copies) shows.push_back(show);
  return shows;
}

ShowPtr RunningShow::last_good(const fs::path& file) {
  const std::vector<ShowPtr> copies = copies_of(file);
  return copies.empty() ? nullptr : copies.back();
}

std::string RunningShow::node_name() const { return id_ ? show()->name_of(*id_) : given_name_; }

const NodeConfig* RunningShow::node_in(const Show& show) const {
  const NodeConfig* named = lookup_named(show.nodes, given_name_);
  const std::string last_id = read(Note::kId);
  for (const auto& [id, node] : show.nodes) {
    if (text_of(id) != last_id) continue;
    // Its name may have passed to another node, whose bundle is on that one's machine.
    if (named == nullptr || (!has_bundle(show, *named) && has_bundle(show, node))) return &node;
  }
  if (named != nullptr) return named;
  return lookup(show.nodes, id_of(given_name_));  // Its first name.
}

void RunningShow::check_change(const Show& next, std::optional<ShowTime> now) const {
  const NodeConfig& self = show()->nodes.at(id_.value());
  check_reload(*show(), next, &self, now);
  check_secrets(*show(), next, next.nodes.at(self.id));
}

bool RunningShow::reload(std::optional<ShowTime> now, const Ask& ask) try {
  Reading awaited = std::exchange(put_off_, {});
  Reading next = read_file();
  if (awaited.show && awaited.text == next.text && awaited.hosts == next.hosts) put_off_ = std::move(awaited);
  check_change(*next.show, now);
  if (!sources_dropped(*show(), *next.show).empty()) {
    if (const std::string cause = ask(show(), id_.value(), next.show).refusal; !cause.empty()) {
      put_off_ = std::move(next);
      throw InputError(cause);
    }
  }
  take(std::move(next));
  return true;
} catch (const InputError& error) {
  refuse(error.what());
  return false;
}

bool RunningShow::follow(std::optional<ShowTime> now) try {
  Reading next = std::exchange(put_off_, {});
  check_change(*next.show, now);
  take(std::move(next));
  return true;
} catch (const InputError& error) {
  refuse(error.what());
  return false;
}

void RunningShow::take(Reading next) {
  running_ = std::move(next);
  put_off_ = {};
  refusal_.clear();
  note_started();
}

void RunningShow::note_refusal(fs::path file, std::string_view node, std::string_view cause) {
  const RunningShow notes(Unread{}, std::move(file), node);
  save_at_once([&] { save_note(notes.place_of(Note::kRefusal, node), cause); });
}

void RunningShow::adopt_refusal() {
  const std::string note = text_in(place_of(Note::kRefusal, node_name()));
  refuse(note.empty() ? "the log of `framelock up` says why" : note);
  forget(Note::kRefusal);
}

bool RunningShow::has_started(fs::path file, std::string_view node, pid_t process) {
  return RunningShow(Unread{}, std::move(file), node).read(Note::kRunning) == std::to_string(process);
}

bool RunningShow::has_crashed(fs::path file, std::string_view node) {
  return RunningShow(Unread{}, std::move(file), node).follows_crash();
}

bool RunningShow::follows_crash() const {
  return !read(Note::kRunning).empty() || !marks_at(place_of(Note::kUnsaved, given_name_)).empty();
}

bool RunningShow::has_unsaved(std::string_view text) const {
  std::error_code unreadable;
  return fs::exists(mark_of(place_of(Note::kUnsaved, given_name_), text), unreadable);
}

bool RunningShow::runs(fs::path file, std::string_view node, std::string_view text) {
  const RunningShow notes(Unread{}, std::move(file), node);
  const bool is_copy_current = marks_at(notes.place_of(Note::kUnsaved, node)).empty();
  return is_copy_current ? notes.read(Note::kCopy) == text : notes.has_unsaved(text);
}

bool RunningShow::has_copy(fs::path file, std::string_view node, std::string_view text) {
  return RunningShow(Unread{}, std::move(file), node).read(Note::kCopy) == text;
}

void RunningShow::note_started() {
  last_show_ = nullptr;
  last_resort_ = {};
  std::vector<std::pair<fs::path, std::string>> notes;
  const auto add = [&](Note note, const std::string& text) {
    for (const fs::path& place : places_of(note)) notes.emplace_back(place, text);
  };
  if (!running_.hosts.empty()) add(Note::kHosts, running_.hosts);
  add(Note::kCopy, running_.text);
  add(Note::kId, text_of(id_.value()));
  add(Note::kRunning, std::to_string(getpid()));
  saver_([notes, places = places_of(Note::kUnsaved), text = running_.text] {
    for (const fs::path& place : places) {
      const fs::path mark = mark_of(place, text);
      if (!fs::exists(mark)) write_private_file(mark, "");
      remove_marks(place, mark);
    }
    for (const auto& [place, note] : notes) save_note(place, note);
    for (const fs::path& place : places) remove_marks(place);
  });
}

void RunningShow::note_stopped() const {
  forget(Note::kRunning);
  for (const fs::path& place : places_of(Note::kUnsaved)) remove_marks(place);
  save_at_once([this] { sync_folder(notes_folder(file_)); });
}

void RunningShow::note_stopped(fs::path file, std::string_view node) {
  RunningShow(Unread{}, std::move(file), node).note_stopped();
}

/// systemd names the one folder where a unit may write. The show's own `stores` may be the line that is
/// broken.
fs::path RunningShow::notes_folder(const fs::path& file) {
  const char* const state = secure_getenv("STATE_DIRECTORY");
  return (state != nullptr ? fs::path(state) : file.parent_path() / "stores") / ".last-good";
}

fs::path RunningShow::place_of(Note note, std::string_view name) const {
  constexpr std::array kExtensions{".toml", ".refused", ".id", ".running", ".hosts", ".unsaved"};
  return notes_folder(file_) /
         (digest_of(fs::absolute(file_).lexically_normal().string() + "\n" + std::string(name)) +
          kExtensions.at(static_cast<std::size_t>(note)));
}

std::set<fs::path> RunningShow::places_of(Note note) const {
  return {place_of(note, given_name_), place_of(note, node_name())};
}

std::string RunningShow::read(Note note) const { return text_in(place_of(note, given_name_)); }

void RunningShow::forget(Note note) const {
  std::error_code ignored;
  for (const fs::path& place : places_of(note)) fs::remove(place, ignored);
}

void RunningShow::refuse(std::string_view cause) {
  refusal_ = fmt::format("The new show file is refused, and the old one stays: {}", cause);
  spdlog::error("{}", refusal_);
}

}  // namespace framelock
