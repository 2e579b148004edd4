#pragma once

#include "catalogue/apply_answer.h"
#include "io/record_folder.h"
#include "node/status.h"
#include "setup/home.h"
#include "setup/own_file.h"
#include "setup/own_hosts.h"
#include "setup/upgrade.h"
#include "setup/wish.h"
#include "show/dismissal.h"

namespace framelock {

class ReadingMemo;

/// The show that one node's process runs: its newest version, with this machine's own settings. It starts on
/// the version that it saved, and asks nobody. It has no socket or signal: the process tells it what happens.
class NodeShow {
 public:
  /// `name` may be one that the node had before a rename. `offered` is a version that the caller knows of,
  /// which has a node of that name. Throws an InputError if there is neither a saved version nor a file to
  /// start on.
  NodeShow(const std::filesystem::path& file, std::string_view name, Role role,
           const std::optional<Version>& offered = {}, const NameService& names = ask_briefly);

  const ShowPtr& show() const { return show_; }
  const NodeConfig& self() const { return show_->nodes.at(home_.node()); }
  const Version& version() const { return version_; }
  const ShowIdentity& identity() const { return identity_; }
  const OwnFile& own_file() const { return file_; }
  const Home& home() const { return home_; }
  /// In its home. A router has its store too.
  RecordFolder& records() { return records_; }
  bool follows_crash() const { return follows_crash_; }

  /// What the process must do.
  enum class Step : std::uint8_t {
    kNone,
    kReload,       ///< Give `show()` to the node.
    kRestart,      ///< Start the node again, on `show()`.
    kStartAfresh,  ///< Likewise, with a new NodeShow.
  };

  /// For a router that is about to start on that store. Each is brought up to the other's version, which may
  /// name another store, and so need a restart. A store of another show is left alone.
  Step meet(Records& store);
  /// The show of that store, if it is not this one.
  std::optional<ShowId> other_show() const { return other_show_; }
  /// Only a router that started with no version has one.
  const std::optional<UpgradeGuard>& upgrade_guard() const { return upgrade_guard_; }

  void note_started();
  /// A person has stopped the node.
  void note_stopped();

  /// The node has fetched a newer version. Throws an InputError if that no longer has the node.
  Step take(Version version);
  /// A router has said that a later version lacks the node. Throws an InputError.
  [[noreturn]] void leave(const Dismissal& dismissal);
  /// Someone has asked for a reload. `is_cut_off` says that no other router answers.
  Step reread(bool is_cut_off = false);
  /// Follows host names that have moved, but not away from a peer that `answers` at its present address, nor
  /// to binds that this machine lacks. `names` must not wait.
  Step follow_names(const NameService& names, const std::function<bool(const NodeConfig&)>& answers);
  /// The address that each host name has in `show()`.
  HostTable hosts() const { return read_host_table(version_.file.hosts + write_host_table(hosts_.in_use())); }
  std::size_t host_names() const { return hosts_.in_use().size(); }

  /// Whether the last reload has been refused. Empty until that is known.
  std::optional<bool> is_reload_refused() const {
    return wish_.kind() == Wish::Kind::kReload ? std::nullopt : std::optional(!wish_.refusal().empty());
  }
  /// A supervisor's order has found the catalogue waiting, while the node had that version.
  void order_catalogue(std::uint64_t version);
  /// Whether it is applying an edit that was made while the show was stopped.
  bool is_edit_pending() const { return wish_.kind() == Wish::Kind::kStartOffAir && file_.is_edited(); }

  /// A file that the node should now ask the catalogue for, if there is one. `now` is as for `check_reload`.
  std::optional<ShowFile> next_request(std::optional<ShowTime> now);
  /// Of the last request. A restart gives it kUnknown.
  void hear(const ApplyAnswer& answer);

  /// `is_late` says that the node has had time to fetch a version.
  std::vector<Alarm> alarms(bool is_late) const;

 private:
  NodeShow(const ReadingMemo& /*for_this_call*/, const std::filesystem::path& file, std::string_view name,
           Role role, const std::optional<Version>& offered, const NameService& names);

  /// If not, it notes why.
  bool can_read(const Version& version);
  ShowPtr with_store_resolved(ShowPtr show);
  void read_own_file(bool is_first_version);
  Step use(ShowPtr next);
  bool have_all_routers_stopped() const;

  NameService names_;
  std::string given_name_;
  Home home_;
  RecordFolder records_;
  OwnFile file_;
  OwnHosts hosts_{records_};
  Version version_;
  ShowPtr show_;
  std::filesystem::path store_as_given_;
  std::filesystem::path store_;
  ShowIdentity identity_;
  bool follows_crash_ = false;
  bool has_started_ = false;
  bool is_marked_stopped_ = false;
  std::string unreadable_;  ///< Why it does not run the newest version that it has saved.
  std::optional<ShowId> other_show_;
  std::optional<UpgradeGuard> upgrade_guard_;
  Descriptor use_of_home_;
  Wish wish_;
};

}  // namespace framelock
