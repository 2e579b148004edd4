// What a node remembers of its machine's copy of the show file, which may later be broken or missing.
#pragma once

#include "show/version.h"

namespace framelock {

inline constexpr std::string_view kOwnNoteRecord = "show/own-file";

/// A node's address, as it has been edited in the copy.
struct EditedAddress {
  std::string in_version;  ///< The edit holds for as long as versions say this.
  std::string edited;      ///< Both lack a port if that is not what was edited.

  bool operator==(const EditedAddress&) const = default;
};
using EditedAddresses = std::map<std::string, EditedAddress>;  ///< By `address_setting`.

struct OwnNote {
  Digest own{};      ///< Of the copy, when it last matched or was first read.
  Digest matched{};  ///< Of the file of that version. Zeros if it has matched none.
  /// Only a note from the time of store format 5 has these: all that the copy gave, and what was used of
  /// that.
  LocalValues old_seen, old_used;
  LocalValues values;  ///< As the copy gave them when it was last taken.
  /// What versions have put in their place: a feed's files, or anything in format 5's time. Each stays until
  /// the copy's is edited.
  LocalValues inherited;
  EditedAddresses addresses;
  std::string own_text;    ///< That `own` is of.
  std::string taken_text;  ///< The copy, when its addresses were last taken.

  /// The machine's own settings, without addresses.
  LocalValues settings() const;
  bool operator==(const OwnNote&) const = default;
};

/// Whether that setting is a recording's folder, a passphrase or an SDP file. Such a one follows the
/// versions, for as long as the machine has no other.
bool is_of_a_feed(std::string_view key);

/// Call it before `migrated`. As `with_keys_by_id`, for all of the note. Returns whether that changed it.
bool key_by_id(OwnNote& note, const Show& version);
/// Likewise before `migrated`. It keeps the addresses that were edited in format 5's time.
void keep_old_addresses(OwnNote& note, const Show& version);
/// The note in today's form, with the settings that the node had under it. `usual` are its version's.
OwnNote migrated(OwnNote note, const LocalValues& usual);

}  // namespace framelock
