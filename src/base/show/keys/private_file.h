// Files that only their owner may read.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

namespace framelock {

/// Throws an InputError if other users have access to it.
std::string read_private_file(const std::filesystem::path& file);

/// A rename or removal is on the disk only once its folder is. Throws an InputError if the disk fails. It
/// passes over a folder that is not there, that this user may not read, or whose file system has no such
/// sync.
void sync_folder(const std::filesystem::path& folder);

/// A new file outlasts a power cut only if the name of each folder above it does, whoever made that folder.
void sync_folders_above(const std::filesystem::path& file);

/// Replaces the file in one step, with mode 0600. Folders that it has to make get mode 0700. Returns once it
/// is on the disk, or throws an InputError and leaves the file as it was.
void write_private_file(const std::filesystem::path& file, std::string_view text);

/// Runs a save, now or later. The save throws if it fails.
using FileSaver = std::function<void(std::function<void()> save)>;
/// A saver that tries once, and logs a failure.
void save_at_once(const std::function<void()>& save);

/// As `write_private_file`, but under sudo the file and any new folder go to whoever owns that place, so that
/// nodes can still read them.
void write_secret_file(const std::filesystem::path& file, std::string_view text);

}  // namespace framelock
