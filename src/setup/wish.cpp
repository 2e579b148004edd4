#include "setup/wish.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "io/host_name.h"
#include "setup/founding.h"
#include "setup/last_version.h"
#include "show/change.h"
#include "show/input_error.h"
#include "show/reload.h"
#include "show/succession.h"

namespace framelock {
namespace {

/// Routers on several machines may each have been given the key, and must then all found the same file.
constexpr const char* kByFirstStart = "first start";
constexpr const char* kByOrder = "order to start";

/// Every node in the folder says the same, so that they all ask for one and the same file.
std::string by_nodes(std::string_view act) { return fmt::format("{} on {}", act, host_name()); }

}  // namespace

void Wish::make(Kind kind) {
  refusal_.clear();
  if (kind_ == Kind::kFound && kind != Kind::kNone) {
    after_founding_ = kind;
    return;
  }
  kind_ = kind;
  if (asking_for_) asking_for_ = Kind::kNone;
  awaited_version_ = 0;
  is_reload_unanswered_ = false;
}

std::optional<ShowFile> Wish::next_request(const Version& in_force, const Show& show,
                                           std::optional<ShowTime> now) {
  if (kind_ == Kind::kNone || asking_for_ || in_force.number < awaited_version_) return std::nullopt;
  // A node that restarts for the very version that it asked for never hears the answer.
  if (std::exchange(is_reload_unanswered_, false) &&
      (in_force.number == asked_at_version_ || in_force.proposed)) {
    kind_ = Kind::kNone;
    refuse("two of the catalogue's routers must answer, and they do not");
    return std::nullopt;
  }
  std::optional<ShowFile> request = kind_ == Kind::kFound ? found(in_force, show) : std::nullopt;
  if (kind_ == Kind::kOrder) {
    request = order(in_force, show);
  } else if (kind_ != Kind::kFound && kind_ != Kind::kNone) {
    request = change(in_force, show, now);
  }
  if (request) asking_for_ = kind_;
  asked_at_version_ = in_force.number;
  return request;
}

std::optional<ShowFile> Wish::found(const Version& in_force, const Show& show) try {
  const std::optional<ShowKey> key = read_show_key(show.secrets);
  const bool may_found = key && key->id == show.id && !is_founded(show.secrets);
  // The catalogue may have yet to start on a first version that has arrived.
  if (may_found && !is_founding_over_ && (in_force.number == 0 || is_being_founded(show.secrets))) {
    ShowFile first = begin_founding(file_.path(), show.secrets, *key, kByFirstStart, names_);
    founding_in_ = show.secrets;
    founding_trouble_.clear();
    return first;
  }
  if (may_found) finish_founding(show.secrets);
  founding_trouble_.clear();
  kind_ = in_force.number > 0 ? after_founding_ : Kind::kNone;
  return std::nullopt;
} catch (const std::exception& error) {
  if (std::exchange(founding_trouble_, error.what()) != error.what())
    spdlog::error("the show cannot be founded: {}", error.what());
  return std::nullopt;
}

std::optional<ShowFile> Wish::order(const Version& in_force, const Show& show) try {
  const std::optional<ShowKey> key = read_show_key(show.secrets);
  if (key) return prepare_order(newest_of(in_force, last_known_version(file_.path(), show)), *key, kByOrder);
  kind_ = Kind::kNone;
  return std::nullopt;
} catch (const InputError& error) {
  kind_ = Kind::kNone;
  spdlog::error("the catalogue cannot be ordered to start: {}", error.what());
  return std::nullopt;
}

std::optional<ShowFile> Wish::change(const Version& in_force, const Show& show,
                                     std::optional<ShowTime> now) try {
  // Another node has asked first. If that is for this very file, its verdict is this node's too.
  if (in_force.proposed) return file_.is_text_of(*in_force.proposed) ? in_force.proposed : std::nullopt;

  const auto has_file = [](const auto& still) { return !still.second.file.empty(); };
  const bool may_differ =
      file_.is_edited() || (file_.matches() && std::ranges::any_of(show.stills, has_file));
  const auto key = may_differ ? read_show_key(show.secrets) : std::nullopt;
  const bool is_up_to_date = file_.was_made_from(in_force.file) || file_.is_marked_since(in_force.file);
  if (key && !is_up_to_date && file_.has_unused_edit())
    throw InputError("it was edited from an earlier version. `framelock show` prints the file in force");
  if (key && is_up_to_date) {
    const ChangeOptions options{.is_off_air = kind_ == Kind::kStartOffAir,
                                .by = by_nodes(kind_ == Kind::kReload ? "reload" : "start"),
                                .now = now,
                                .host = host_name(),
                                .is_reload = true};
    Change change = prepare_change(in_force, file_.path(), *key, options, names_);
    if (!change.undone.empty()) {
      throw InputError(fmt::format("it would undo later edits: {}. `framelock show` prints the file in force",
                                   fmt::join(change.undone, "; ")));
    }
    if (file_.is_edited() || change.file.stills != in_force.file.stills) {
      refusal_.clear();
      return std::move(change.file);
    }
  }
  if (kind_ == Kind::kReload && file_.matches() && refusal_.empty())
    spdlog::info("the new show file is in use");
  kind_ = Kind::kNone;
  return std::nullopt;
} catch (const InputError& error) {
  kind_ = Kind::kNone;
  refuse(error.what());
  return std::nullopt;
}

void Wish::hear(const ApplyAnswer& answer) {
  const Kind asked_for = std::exchange(asking_for_, std::nullopt).value_or(Kind::kNone);
  if (asked_for == Kind::kOrder) kind_ = Kind::kNone;  // It is tried once for each order.
  if (asked_for == Kind::kNone || asked_for == Kind::kOrder) return;
  if (asked_for == Kind::kFound && answer.result != ApplyResult::kRefused) {
    is_founding_over_ = answer.result != ApplyResult::kUnknown;
    return;
  }
  if (asked_for == Kind::kFound) abandon_founding(founding_in_);
  if (answer.result == ApplyResult::kOvertaken) {
    awaited_version_ = asked_at_version_ + 1;
    return;
  }
  if (answer.result == ApplyResult::kUnknown) {
    is_reload_unanswered_ = asked_for == Kind::kReload;
    return;
  }
  kind_ = Kind::kNone;
  if (answer.result == ApplyResult::kRefused) refuse(fmt::to_string(fmt::join(answer.objections, "; ")));
}

void Wish::judge(const Version& in_force, const Show& show) try {
  if (const std::optional<ShowKey> key = read_show_key(show.secrets)) {
    prepare_change(in_force, file_.path(), *key, {}, names_);
  } else {
    check_reload(*read_show(in_force, {file_.path()}), *file_.show(), nullptr, std::nullopt);
  }
} catch (const InputError& error) {
  refuse(error.what());
}

void Wish::refuse(std::string_view cause) {
  refusal_ = fmt::format("The new show file is refused, and the old one stays: {}", cause);
  spdlog::error("{}", refusal_);
}

}  // namespace framelock
