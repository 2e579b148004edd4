// The text of one bundle.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "show/show_key.h"
#include "wire/keys.h"

namespace framelock {

class Setting;

struct BundleFile {
  Bundle bundle;
  /// The marks of the root secrets that the show has had, oldest first. Empty in a file of version 1 or 2.
  std::vector<std::string> lineage;
  /// These two are zero in a file from before version 4.
  ShowIdentity show;
  Id node{};
  /// Release 1.0.0 wrote it, or the one from which it was upgraded.
  bool is_from_first_release = false;
  /// A release before 5.0.0 wrote it. Those gave a desk the root key, and a second twin the first's key.
  bool is_from_before_shares = false;
};

Secret draw_secret();
/// These read hexadecimal digits.
Secret read_secret(const Setting& setting);
ShowId read_show_id(const Setting& setting);
/// A file has no line for a ShowIdentity::key_date of zero.
std::int64_t read_key_date(const Setting& file);
std::string key_date_line(std::int64_t date);

/// It tells one secret from another, and gives nothing of either away.
std::string mark_of(const Secret& secret);

/// Throws an InputError if it is missing, damaged, or open to other users.
BundleFile read_bundle(const std::filesystem::path& file);
/// Throws an InputError, which names the upgrade's step, if its node needs a new one.
void check_up_to_date(const std::filesystem::path& file, const BundleFile& contents, bool is_for_router);
void write_bundle(const std::filesystem::path& file, std::string_view node, const BundleFile& contents);

}  // namespace framelock
