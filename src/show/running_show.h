#pragma once

#include <filesystem>
#include <functional>
#include <set>

#include "show/hosts.h"
#include "show/show.h"

namespace framelock {

/// The show that one node runs. It keeps a copy of the last file that was good, so that a file which a reload
/// would refuse cannot keep the node from starting again, or start it at odds with its peers.
class RunningShow {
 public:
  /// Starts on the last good copy if the file is bad, if this node refused it and has not been stopped since,
  /// if it lacks this node and that has crashed, or if `refused_for` gives a cause. Throws an InputError if
  /// that is needed and there is none. `node` may be a name that the node had before a rename.
  RunningShow(std::filesystem::path file, std::string_view node, const std::string& refused_for = "",
              NameService names = ask_system);

  const ShowPtr& show() const { return show_; }
  /// What the show now calls this node. It is the name that was given, if the show has no such node.
  std::string node_name() const;
  /// Why the file on disk is not the one in use. Empty if it is.
  const std::string& refusal() const { return refusal_; }

  /// Whether it has started on the last good copy only because the file drops cameras, which may be on air.
  /// The node then reloads at once.
  bool is_undecided() const { return is_undecided_; }

  /// Whether the node's last process ended without `note_stopped`. Ask before `note_started`.
  bool follows_crash() const { return !read(Note::kRunning).empty(); }

  /// For whoever runs the nodes, and has refused the file for all of them. Each then calls `adopt_refusal`.
  static void note_refusal(std::filesystem::path file, std::string_view node, std::string_view cause);
  void adopt_refusal();

  /// Says why the cameras that a show lacks must stay, or nothing.
  using JudgeRemoval = std::function<std::string(const ShowPtr& next)>;
  /// Returns whether the file has been taken into use. The first arguments are those of `check_reload`.
  bool reload(const NodeConfig& self, std::optional<ShowTime> now, const JudgeRemoval& judge = {});
  /// The node is running on this show, which makes it the last good one.
  void note_started();
  /// The one folder where a node may write, whatever its show file says.
  static std::filesystem::path notes_folder(const std::filesystem::path& file);
  /// A person has stopped the node, so its next start may take a file that is not allowed on air.
  void note_stopped() const;

 private:
  /// What is kept on disk for the next start.
  enum class Note : std::uint8_t {
    kCopy,     ///< The last good file.
    kRefusal,  ///< The digest of a refused text, and then the cause.
    kId,       ///< The node's, which outlasts its name.
    kRunning,  ///< It is left behind by a crash.
    kHosts,    ///< The addresses of its host names.
  };

  struct Unread {};

  RunningShow(Unread /*tag*/, std::filesystem::path file, std::string_view node)
      : file_(std::move(file)), given_name_(node) {}

  ShowPtr parse(const std::string& text);
  const NodeConfig* node_in(const Show& show) const;
  std::filesystem::path place_of(Note note, std::string_view name) const;
  /// The node may next be started under the name that it was given, or under its present one.
  std::set<std::filesystem::path> places_of(Note note) const;
  std::string read(Note note) const;
  void save(Note note, std::string_view text) const;
  void forget(Note note) const;
  /// Null if there is none that can be read, or it is the file that is being started on.
  ShowPtr earlier_show();
  void hold_dropped_cameras(ShowPtr last);
  void refuse(std::string_view cause);

  std::filesystem::path file_;
  std::string given_name_;
  NameService names_;
  std::string hosts_;     ///< As looked up since they were last saved.
  std::optional<Id> id_;  ///< Empty until a show is found that has the node.
  std::string text_;
  ShowPtr show_;
  std::string refusal_;
  bool is_undecided_ = false;
};

}  // namespace framelock
