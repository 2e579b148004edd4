#include "setup/node_show.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "io/interfaces.h"
#include "migration/notes.h"
#include "setup/find_home.h"
#include "setup/founding.h"
#include "setup/newest_key.h"
#include "setup/removal.h"
#include "show/address_kind.h"
#include "show/change.h"
#include "show/edits.h"
#include "show/reading_memo.h"
#include "show/secrets.h"
#include "show/show_file.h"
#include "wire/codec.h"

namespace framelock {
namespace {

/// A sound disk thus has what a start has noted before the node is said to have started.
constexpr Duration kSavePatience = 1s;

void save(Records& records, const Version& version) {
  if (version.number > 0) records.put(std::string(kVersionRecord), encode(version), {});
}

[[noreturn]] void stop_as_removed(const NodeConfig& node, const Dismissal& dismissal, const OwnFile& copy,
                                  Records& records) {
  save_removal(records, dismissal, copy, node.id);
  throw InputError(
      fmt::format("{} is not in version {} of the show, and so it stops", node.name, dismissal.version));
}

bool has_moved(const NodeConfig& was, const NodeConfig& node) {
  return !std::ranges::equal(was.paths, node.paths, {}, &Endpoint::address, &Endpoint::address);
}

bool has_its_new_binds(const NodeConfig& was, const NodeConfig& node) {
  const auto can_move = [](const Address& from, const Address& to) {
    return from == to || is_stand_in(from) ||
           (is_loopback(to) ? is_loopback(from) : !interface_with(to).empty());
  };
  return std::ranges::equal(was.paths, node.paths, can_move, &Endpoint::bind, &Endpoint::bind) &&
         can_move(was.metrics, node.metrics) && can_move(was.api.listen, node.api.listen) &&
         can_move(was.api.panels.listen, node.api.panels.listen) &&
         can_move(was.nmos.listen, node.nmos.listen);
}

}  // namespace

NodeShow::NodeShow(const std::filesystem::path& file, std::string_view name, Role role,
                   const std::optional<Version>& offered, const NameService& names)
    : NodeShow(ReadingMemo(), file, name, role, offered, names) {}

NodeShow::NodeShow(const ReadingMemo& /*for_this_call*/, const std::filesystem::path& file,
                   std::string_view name, Role role, const std::optional<Version>& offered,
                   const NameService& names)
    : names_(names),
      given_name_(name),
      home_(find_home(file, name, role, offered, names)),
      records_(home_.folder()),
      file_(file, home_.node(), records_, names),
      version_(saved_version(records_).value_or(Version{})),
      is_marked_stopped_(home_.is_stopped()),
      wish_(file_, names) {
  follows_crash_ = records_.get(kIdentityRecord) && !is_marked_stopped_;
  if (offered && offered->number > version_.number) save(records_, version_ = *offered);
  if (version_.number > 0 && !can_read(version_)) version_ = {};
  if (version_.number > 0 && !read_show(version_, {file})->nodes.contains(home_.node())) {
    records_.put(std::string(kVersionRecord), std::nullopt, {});  // It may have been added again since.
    version_ = {};
  }
  if (version_.number > 0) forget_removal(records_);
  if (version_.number == 0) version_ = provisional_version(file, {.id = home_.show()}, names);

  read_own_file(true);
  show_ =
      file_.lay_over(version_, follows_crash_ ? OwnFile::Moment::kStartAfterCrash : OwnFile::Moment::kStart);
  find_node(*show_, show_->nodes.contains(home_.node()) ? self().name : name, role);
  show_ = with_store_resolved(show_);
  identity_ = load_identity(*show_, self());
  if (identity_.id != version_.show) {
    throw InputError(fmt::format("{}: is for show {}, and {} has run show {}",
                                 find_bundle(*show_, self()).string(), to_string(identity_.id), self().name,
                                 to_string(version_.show)));
  }
  identity_ = keep_newest_key(records_, identity_);
  if (version_.number == 0) version_.file.show_key = identity_.key;
  if (version_.number == 0 && role == Role::kRouter && !is_founded(show_->secrets))
    upgrade_guard_.emplace(file, version_.file, home_.node());
  migration::move_old_notes(state_folder(file), *show_, home_.node(), home_.folder());

  if (role == Role::kRouter && (version_.number == 0 || is_being_founded(show_->secrets)))
    wish_.make(Wish::Kind::kFound);
  if (role == Role::kRouter && version_.number > 0 && is_marked_stopped_ && have_all_routers_stopped())
    wish_.make(Wish::Kind::kStartOffAir);
  if (!file_.error().empty()) wish_.refuse(file_.error());
}

bool NodeShow::can_read(const Version& version) {
  const std::optional<std::string> cause = why_unreadable(version, file_.path());
  if (cause) unreadable_ = fmt::format("It cannot read version {} of the show: {}", version.number, *cause);
  return !cause;
}

bool NodeShow::have_all_routers_stopped() const {
  return std::ranges::all_of(show_->nodes, [&](const auto& node) {
    const Home home(file_.path(), home_.show(), node.first);
    // A spare that has never run is not on air, unless it is on another machine.
    const bool is_here = home.exists() || std::ranges::count(show_->catalogue, node.first) > 0 ||
                         std::ranges::any_of(show_->productions, [&](const auto& production) {
                           return std::ranges::count(production.second.routers, node.first) > 0;
                         });
    return node.second.role != Role::kRouter || !is_here || home.is_stopped();
  });
}

NodeShow::Step NodeShow::meet(Records& store) {
  std::optional<Version> stored = saved_version(store);
  other_show_ = stored && stored->show != version_.show ? std::optional(stored->show) : std::nullopt;
  if (other_show_) wish_.make(Wish::Kind::kNone);
  if (other_show_ || (stored && stored->number == version_.number)) return Step::kNone;
  if (!stored || stored->number < version_.number) {
    save(store, version_);
    return Step::kNone;
  }
  if (!can_read(*stored)) return Step::kNone;
  if (!read_show(*stored, {file_.path()})->nodes.contains(home_.node())) {
    store.put(std::string(kVersionRecord), std::nullopt, {});  // It may have been added since.
    save(store, version_);
    return Step::kNone;
  }
  return take(*std::move(stored)) == Step::kRestart ? Step::kRestart : Step::kNone;
}

void NodeShow::note_started() {
  if (std::exchange(has_started_, true)) return;
  const Identity identity{home_.show(), home_.node(), file_.path().filename(), given_name_};
  records_.put(std::string(kIdentityRecord), encode(identity), {});
  records_.wait(kSavePatience);
  use_of_home_ = home_.use();
  const bool joins_on_air =
      follows_crash_ || (self().role == Role::kRouter && wish_.kind() == Wish::Kind::kNone);
  if (joins_on_air && file_.has_unused_edit()) wish_.judge(version_, *show_);
}

void NodeShow::note_stopped() {
  if (has_started_) home_.set_stopped(true);
  records_.finish();
}

/// Files in a store are opened all the time, so a link that is pointed elsewhere would split it in two.
ShowPtr NodeShow::with_store_resolved(ShowPtr show) {
  const std::filesystem::path& given = show->nodes.at(home_.node()).store;
  if (std::exchange(store_as_given_, given) != given) store_ = resolved(given);
  if (store_ == given) return show;
  Show changed = *show;
  changed.nodes.at(home_.node()).store = store_;
  return std::make_shared<const Show>(std::move(changed));
}

NodeShow::Step NodeShow::use(ShowPtr next) {
  const ShowPtr before = std::exchange(show_, with_store_resolved(std::move(next)));
  const std::optional<std::string> cause = why_restart(*before, before->nodes.at(home_.node()), *show_);
  if (cause && has_started_) spdlog::warn("{}, so it restarts by itself", *cause);
  return cause ? Step::kRestart : Step::kReload;
}

NodeShow::Step NodeShow::take(Version version) {
  if (version.number <= version_.number) return Step::kNone;
  const ReadingMemo memo;
  const bool is_first = version_.number == 0;
  const bool has_new_file = !is_first && digest_of(version.file) != digest_of(version_.file);
  version_ = std::move(version);
  unreadable_.clear();
  // A router has saved it in its store, and any other node here.
  if (saved_version(records_).value_or(Version{}).number < version_.number) save(records_, version_);

  const std::string error = file_.error();
  read_own_file(is_first);
  ShowPtr next = file_.lay_over(version_, is_first ? OwnFile::Moment::kStart : OwnFile::Moment::kNewVersion);
  if (!next->nodes.contains(home_.node()))
    stop_as_removed(self(), {version_.number, last_edited_in(version_.file)}, file_, records_);
  forget_removal(records_);
  if (is_first) migration::retire_last_good_files(state_folder(file_.path()), file_.path(), *next);
  if (file_.matches() && (has_new_file || !error.empty())) wish_.forget_refusal();
  return use(std::move(next));
}

void NodeShow::leave(const Dismissal& dismissal) {
  records_.put(std::string(kVersionRecord), std::nullopt, {});
  file_.read(version_.file);
  stop_as_removed(self(), dismissal, file_, records_);
}

void NodeShow::read_own_file(bool is_first_version) {
  file_.read(version_.file);
  hosts_.hear_version(write_host_table(file_.own_hosts()) + version_.file.hosts, is_first_version);
  file_.set_hosts(hosts_.in_use());
}

NodeShow::Step NodeShow::follow_names(const NameService& names,
                                      const std::function<bool(const NodeConfig&)>& answers) {
  ShowPtr next = show_;
  const auto accept = [&](const HostTable& hosts) {
    try {
      const ShowPtr trial = file_.with_hosts(version_, hosts);
      for (const auto& [id, was] : next->nodes) {
        const NodeConfig& node = trial->nodes.at(id);
        if (id == home_.node() ? !has_its_new_binds(was, node) : has_moved(was, node) && answers(was))
          return false;
      }
      next = trial;
      return true;
    } catch (const std::runtime_error& error) {
      spdlog::debug("{}", error.what());
      return false;
    }
  };
  hosts_.ask(names);
  if (!hosts_.move(accept)) return Step::kNone;
  file_.set_hosts(hosts_.in_use());
  return use(next);
}

NodeShow::Step NodeShow::reread(bool is_cut_off) {
  file_.read(version_.file);
  if (!file_.error().empty()) {
    if (wish_.kind() != Wish::Kind::kFound) wish_.make(Wish::Kind::kNone);
    wish_.refuse(file_.error());
    return Step::kNone;
  }
  // Such a node gives nobody anything, so it loses nothing by looking at everything again.
  if (other_show_ || (version_.number == 0 && file_.show() && !file_.is_text_of(version_.file)))
    return Step::kStartAfresh;
  if (version_.number == 0) {
    wish_.forget_refusal();
    return Step::kNone;
  }

  wish_.make(Wish::Kind::kReload);
  try {
    return use(file_.lay_over(version_,
                              is_cut_off ? OwnFile::Moment::kReloadWhileCutOff : OwnFile::Moment::kReload));
  } catch (const InputError& error) {
    // Beside the key, the file becomes a version, and the node restarts for that.
    if (!has_show_key(show_->secrets) || !file_.was_made_from(version_.file)) wish_.refuse(error.what());
    return Step::kNone;
  }
}

void NodeShow::order_catalogue(std::uint64_t version) {
  if (version == version_.number && wish_.kind() != Wish::Kind::kOrder) wish_.make(Wish::Kind::kOrder);
}

std::optional<ShowFile> NodeShow::next_request(std::optional<ShowTime> now) {
  // Routers that start a moment later must still see that all had stopped, or they would ask for another
  // file.
  const auto clear_mark = [&] {
    if (!is_edit_pending() && std::exchange(is_marked_stopped_, false)) home_.set_stopped(false);
  };
  clear_mark();
  std::optional<ShowFile> request = wish_.next_request(version_, *show_, now);
  clear_mark();
  return request;
}

void NodeShow::hear(const ApplyAnswer& answer) { wish_.hear(answer); }

std::vector<Alarm> NodeShow::alarms(bool is_late) const {
  Status status;
  const std::string& name = self().name;
  if (other_show_) {
    status.alarm(
        "other_show", name,
        fmt::format("{} is the store of show {}, and {} has a bundle for show {}, so it does nothing. "
                    "`framelock reset` sets that store aside.",
                    self().store.string(), to_string(*other_show_), name, to_string(version_.show)));
  } else if (!unreadable_.empty()) {
    status.alarm(
        "no_version", name,
        unreadable_ +
            ". Apply a mended file, with `--force --start-catalogue` if the routers cannot read it either.");
  } else if (!wish_.founding_trouble().empty()) {
    status.alarm("no_version", name, "The show cannot be founded: " + wish_.founding_trouble());
  } else if (version_.number == 0 && is_late && wish_.kind() == Wish::Kind::kFound) {
    status.alarm("no_version", name,
                 fmt::format("The show is new, and is founded once {}, {} and {} are all running.",
                             show_->name_of(show_->catalogue[0]), show_->name_of(show_->catalogue[1]),
                             show_->name_of(show_->catalogue[2])));
  } else if (version_.number == 0 && is_late) {
    status.alarm(
        "no_version", name,
        "No router or desk has given it a version of the show. If they have moved, `framelock join` "
        "fetches it. If all their disks are lost, `framelock apply --force --start-catalogue` and then "
        "`framelock start` bring the show back. A show that has never run has yet to be founded.");
  }
  for (const std::string& host : is_late ? hosts_.unknown() : std::vector<std::string>())
    status.alarm("name_unknown", host,
                 host + " is not a known host, or has no one address. It is being asked for.");
  if (!wish_.refusal().empty()) {
    status.alarm("show_refused", name, wish_.refusal());
  } else if (wish_.kind() == Wish::Kind::kNone && file_.has_unused_edit() && !version_.proposed) {
    status.alarm(
        "show_differs", name,
        fmt::format("{} has been edited, and {} runs version {} of the show. `framelock apply` puts a "
                    "file in force, and `framelock show` prints the one that is.",
                    file_.path().string(), name, version_.number));
  }
  return status.alarms;
}

}  // namespace framelock
