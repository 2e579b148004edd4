// The show file on a node's own machine. The node runs a version, and never this file, which may be stale or
// missing. The file gives the settings that are this machine's own, and an edit of it is a wish to apply it.
#pragma once

#include "node/records.h"
#include "setup/own_note.h"

namespace framelock {

class OwnFile {
 public:
  /// What is known of it is kept in `records`.
  OwnFile(std::filesystem::path path, Id node, Records& records, NameService names = ask_briefly);

  const std::filesystem::path& path() const { return path_; }
  /// Reads it, as a file that might follow `in_force`.
  void read(const ShowFile& in_force);
  /// Why the last reading failed. Empty if it did not, or if there is no file.
  const std::string& error() const { return error_; }
  /// Null if it failed, or there is no file.
  const ShowPtr& show() const { return show_; }

  enum class Moment : std::uint8_t {
    kStart,
    kStartAfterCrash,  ///< A crash is no consent to leave a store behind.
    kReload,
    kReloadWhileCutOff,  ///< No router answers, so edited addresses are tried, as at a start.
    kNewVersion,         ///< It takes only edits that the version has too.
  };
  /// The version with this machine's settings, which now include any that the last reading has changed.
  /// A reload throws an InputError and changes nothing if the node would have to restart.
  ShowPtr lay_over(const Version& version, Moment moment);

  /// What `lay_over` last gave, but with host names at these addresses. Throws an InputError if they clash.
  ShowPtr with_hosts(const Version& version, const HostTable& hosts) const;
  /// The host names at which this machine's own settings listen, which a version may lack.
  HostTable own_hosts() const;
  /// For each later `lay_over`.
  void set_hosts(HostTable hosts) { hosts_ = std::move(hosts); }

  /// Whether it says what the version that was last laid over does, but for this machine's own settings.
  bool matches() const { return matches_; }
  /// Whether it has changed since it last matched, as opposed to the show having moved on without it.
  bool is_edited() const;
  /// Whether it has been edited in more than the settings and addresses that the node has taken from it.
  bool has_unused_edit() const { return has_unused_edit_; }
  /// Whether its mark is that of the version which brought that file, or of a later one.
  bool is_marked_since(const ShowFile& file) const;
  bool is_text_of(const ShowFile& file) const;
  /// Whether the last version that it matched has that file. Only then can applying it undo nobody's change.
  bool was_made_from(const ShowFile& file) const;

 private:
  OwnNote next_note(const Version& version, const Show& plain, Moment moment) const;
  void take_values(OwnNote& note, const Show& plain, Moment moment) const;
  /// Whether its addresses are from before this show, though with no mark it would pass for version 1's.
  bool is_left_over() const;
  void take_addresses(OwnNote& note, const Version& version, const Show& plain) const;
  /// An earlier text of the file, read as the present one was. Null if it cannot be.
  ShowPtr read_earlier(const std::string& text) const;
  bool find_unused_edit() const;

  std::filesystem::path path_;
  Id node_;
  Records& records_;
  NameService names_;
  std::optional<OwnNote> note_;
  ShowFile file_;
  ShowPtr show_;
  LocalValues values_;
  std::string marked_text_;
  ShowId show_id_{};
  HostTable hosts_;
  LocalValues differing_;
  ShowPtr last_plain_;     ///< The version that was last laid over. Null before there is one.
  LocalValues laid_over_;  ///< Those, and the edited addresses.
  Digest digest_{};
  std::string error_;
  bool matches_ = false;
  bool has_unused_edit_ = false;
};

}  // namespace framelock
