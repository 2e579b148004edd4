#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <set>

#include "show/hosts.h"
#include "show/private_file.h"
#include "show/reload.h"

namespace framelock {

/// The show that one node runs. It keeps a copy of the last file that was good, so that a file which a reload
/// would refuse cannot keep the node from starting again, or start it at odds with its peers.
class RunningShow {
 public:
  /// Asks the routers about `next`, as that node of the show `from`.
  using Ask = std::function<RoutersWord(const ShowPtr& from, Id self, const ShowPtr& next)>;

  /// Starts on the last good copy if the file is bad, or `refused_for` gives a cause. It also does if a
  /// reload would refuse the file, unless the routers run that, or the whole show has been stopped in good
  /// order. Throws an InputError if there is no copy. `node` may be a name that the node had before a rename.
  RunningShow(std::filesystem::path file, std::string_view node, ShowTime now, const Ask& ask,
              const std::string& refused_for = "", NameService names = ask_system);

  const ShowPtr& show() const { return running_.show; }
  /// The last good show of the node's last process. Null if there is none, and after `note_started`.
  const ShowPtr& last_show() const { return last_show_; }
  /// What the show now calls this node. It is the name that was given, if the show has no such node.
  std::string node_name() const;
  /// Why the file on disk is not the one in use. Empty if it is.
  const std::string& refusal() const { return refusal_; }

  /// A refused show that the node should `follow` to if the routers take it. Null if there is none.
  const ShowPtr& put_off() const { return put_off_.show; }

  /// For a node that cannot start on its copy. Takes the file after all, and returns true, if it was put
  /// aside only because the routers were silent.
  bool give_way();

  /// Whether the node's last process ended without `note_stopped`. Ask before `note_started`.
  bool follows_crash() const;

  /// For whoever runs the nodes, and has refused the file for all of them. Each then calls `adopt_refusal`.
  static void note_refusal(std::filesystem::path file, std::string_view node, std::string_view cause);
  void adopt_refusal();

  /// For whoever runs the nodes too: whether that process has come up, whether a node's last one crashed,
  /// whether a node runs that text, and whether that is its copy yet.
  static bool has_started(std::filesystem::path file, std::string_view node, pid_t process);
  static bool has_crashed(std::filesystem::path file, std::string_view node);
  static bool runs(std::filesystem::path file, std::string_view node, std::string_view text);
  static bool has_copy(std::filesystem::path file, std::string_view node, std::string_view text);
  /// The copies that nodes on this machine keep of the file, oldest first.
  static std::vector<ShowPtr> copies_of(const std::filesystem::path& file);
  /// The newest of them. Null if there is none.
  static ShowPtr last_good(const std::filesystem::path& file);

  /// Returns whether the file has been taken into use. `now` is as for `check_reload`.
  bool reload(std::optional<ShowTime> now, const Ask& ask);
  /// Likewise for the show that was put off, once the routers run it.
  bool follow(std::optional<ShowTime> now);
  /// What saves each show that the node runs from now on.
  void save_with(FileSaver saver) { saver_ = std::move(saver); }
  /// The node is running on this show, which makes it the last good one.
  void note_started();
  /// The one folder where a node may write, whatever its show file says.
  static std::filesystem::path notes_folder(const std::filesystem::path& file);
  /// A person has stopped the node, so its next start may take a file that is not allowed on air.
  void note_stopped() const;
  /// The same, for a node that was too slow to say so itself.
  static void note_stopped(std::filesystem::path file, std::string_view node);

 private:
  /// What is kept on disk for the next start.
  enum class Note : std::uint8_t {
    kCopy,     ///< The last good file.
    kRefusal,  ///< Why `framelock up` has refused the file.
    kId,       ///< The node's, which outlasts its name.
    kRunning,  ///< The process's id. It is left behind by a crash.
    kHosts,    ///< The addresses of its host names.
    /// An empty file, which fits on a full disk, with the digest of the text that the node runs as a further
    /// ending. It is there until the other notes are of that text too.
    kUnsaved,
  };

  struct Unread {};

  /// One reading of a show file.
  struct Reading {
    std::string text;
    std::string hosts;  ///< As they were looked up.
    ShowPtr show;
  };

  RunningShow(Unread /*tag*/, std::filesystem::path file, std::string_view node)
      : file_(std::move(file)), given_name_(node) {}

  Reading parse(std::string text, Hosts hosts) const;
  Reading read_file() const;
  /// It has no show if there is no copy that can be read.
  Reading read_copy() const;
  /// Throws an InputError if the node must start on `last`, and not on `next`.
  void check_start(const Reading& last, const Reading& next, ShowTime now, const Ask& ask);
  /// Throws an InputError unless this node may go on air from the show that it runs to `next`.
  void check_change(const Show& next, std::optional<ShowTime> now) const;
  void take(Reading next);
  const NodeConfig* node_in(const Show& show) const;
  std::filesystem::path place_of(Note note, std::string_view name) const;
  /// The node may next be started under the name that it was given, or under its present one.
  std::set<std::filesystem::path> places_of(Note note) const;
  std::string read(Note note) const;
  /// Whether the node took that text into use, and has yet to make it its copy.
  bool has_unsaved(std::string_view text) const;
  void forget(Note note) const;
  void refuse(std::string_view cause);

  std::filesystem::path file_;
  std::string given_name_;
  NameService names_;
  FileSaver saver_ = save_at_once;
  std::optional<Id> id_;  ///< Empty until a show is found that has the node.
  ShowPtr last_show_;
  Reading running_;
  Reading put_off_;
  Reading last_resort_;  ///< For `give_way`, until the node has started.
  std::string refusal_;
};

}  // namespace framelock
