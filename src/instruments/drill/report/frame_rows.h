// From the nodes' own records to frames.csv.
#pragma once

#include <filesystem>
#include <fstream>

#include "drill/judge/record.h"

namespace framelock::drill {

/// "london-r1" for london/r1.
std::string file_stem(const NodeConfig& node);
/// A node's file among those of all nodes: FOLDER/london/r1.record, or FOLDER/v1.record.
std::filesystem::path node_file(const std::filesystem::path& folder, const NodeConfig& node,
                                std::string_view extension);

/// Reads a node's `--record` file, which may still be growing.
class RecordReader {
 public:
  RecordReader(std::filesystem::path file, NodeConfig node, Duration ahead = {})
      : file_(std::move(file)), node_(std::move(node)), ahead_(ahead) {}

  /// Adds the whole lines that are new since the last call.
  void read_into(Record& record);
  /// Lines that made no sense. A kill or a power cut may tear one.
  std::int64_t torn_lines() const { return torn_lines_; }

 private:
  std::filesystem::path file_;
  NodeConfig node_;
  Duration ahead_;
  std::streamoff offset_ = 0;
  std::int64_t torn_lines_ = 0;
};

/// The record must have been judged. Each stream's rows stand together, in the order in which they happened.
void write_frames(const std::filesystem::path& file, const Show& show, const Record& record,
                  Essence essence = Essence::kPicture);

}  // namespace framelock::drill
