// A version of a show: all that its nodes must agree on, in a form that can be saved, sent and signed.
#pragma once

#include <optional>
#include <set>

#include "show/hosts.h"
#include "show/local_settings.h"
#include "show/pins.h"
#include "show/show.h"
#include "wire/signature.h"

namespace framelock {

/// The word of whoever has the show's key, that a file may follow one version.
/// A node must not act on a file of which it knows only a part, and its signature then fails. So a new member
/// here, or anywhere in a ShowFile, needs a new kWireVersion.
struct Approval {
  std::uint64_t follows = 0;  ///< Zero for the first.
  /// The productions that may object to it. A forced change asks none.
  std::set<Id> asked;
  /// The nodes restart for it, so bookings, locks and breakaways object, but not what is on air or previewed.
  bool is_off_air = false;
  std::string by;  ///< Who applied it.
  Signature signature{};
  /// The catalogue is to start again on the file's routers, whatever has become of it. Nobody is asked.
  bool orders_catalogue = false;
  bool is_forced = false;  ///< It may remove routers that hold a production.
  /// The kWireVersion of the program that signed it, or zero up to release 6.0.0. An earlier program has
  /// dropped whatever it did not know of the version that it follows.
  std::uint8_t signers_version = 0;

  bool operator==(const Approval&) const = default;
};

/// The act that last changed some setting, comment or picture (show/edits.h).
struct Edit {
  std::uint64_t version = 0;  ///< The first to have it in force.
  std::string by;
  std::string origin;  ///< The host and path of the file.
  bool is_reload = false;

  bool operator==(const Edit&) const = default;
};

struct Edits {
  std::map<std::string, Edit> last;  ///< By subject. What is as in version 1 has none.
  std::optional<Edit> forgotten;     ///< Stands for those that were dropped for room, on every other subject.

  bool operator==(const Edits&) const = default;
};

struct ShowFile {
  std::string text;
  std::map<std::string, Buffer> stills;  ///< By name, such as "still/slate.png".
  std::string hosts;                     ///< As Hosts::to_text gives them.
  Pins pins;
  PublicKey show_key{};  ///< It must sign the next file.
  Approval approval;     ///< No part of the digest.
  Edits edits;

  bool operator==(const ShowFile&) const = default;
};

struct Version {
  ShowId show{};
  /// The first is 1. A node that has yet to get any runs its own file as version 0, to reach the routers.
  std::uint64_t number = 0;
  ShowFile file;
  std::optional<ShowFile> proposed;
  ShowTime applied_at{};

  bool operator==(const Version&) const = default;
};

/// The record in which a node keeps its newest Version, encoded.
inline constexpr std::string_view kVersionRecord = "show/version";

/// SHA-256.
using Digest = std::array<std::uint8_t, 32>;
Digest digest_of(const ShowFile& file);

/// Signs `file` with its approval, whose other members are already set.
void sign(ShowFile& file, ShowId show, const SigningKey& key);
/// `key` is the `show_key` of the file that it follows. Whether `approval.follows` is the version in force is
/// the caller's question.
bool is_approved(const ShowFile& file, ShowId show, const PublicKey& key);

// Each of the rest throws an InputError for a mistake in the file.

/// Reads the file and its stills, and asks the name service. It keeps the pins and the key of `in_force`, if
/// there is one, and its addresses of hosts that cannot be found now, and its stills whose files are absent.
ShowFile pack_show(const std::filesystem::path& file, const ShowFile* in_force,
                   const NameService& names = ask_briefly);
/// The same for a copy of a file that may be in force. It reads no stills, which may be slow. Nor does it ask
/// for a name that `in_force` has.
ShowFile pack_show_without_stills(const std::filesystem::path& file, const ShowFile* in_force,
                                  const NameService& names = ask_briefly);
/// The same with no disk or name service, so with no stills' files and no host names.
ShowFile pack_show_text(const std::string& text, const ShowFile* in_force = nullptr);

/// Touches no disk or name service.
ShowPtr read_show(const Version& version, const LocalSettings& local = {});
/// The node's paths that have no `lan` or `path` entry of their own.
std::set<Path> paths_in_block(const ShowFile& file, const std::filesystem::path& origin, Id node);

/// Why a machine whose copy is at `origin` could not run a version that has this file. It does not throw.
std::optional<std::string> why_unreadable(const ShowFile& file, const std::filesystem::path& origin);
std::optional<std::string> why_unreadable(const Version& version, const std::filesystem::path& origin);

}  // namespace framelock
