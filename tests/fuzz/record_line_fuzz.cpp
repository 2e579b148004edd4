// Whatever lines the nodes' records hold, the judge comes to a verdict.
#include <sstream>

#include "drill/file/drill_file.h"
#include "drill/judge/judge.h"
#include "drill/plan/staging.h"

using namespace framelock;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const drill::Drill drill = drill::parse_drill(R"(venue = { name = "v", cameras = 1 }
hub = { name = "h" }
production = { name = "p", outputs = 1, carry = "all" }
event = { at_s = 0, do = "kill", node = "h/r1", excuses = "v" })");
  static const ShowPtr show = drill::Staging(drill).whole_show({});
  drill::Record record;
  std::istringstream lines(std::string(data, data + size));
  for (std::string line; std::getline(lines, line);) {
    record.add_line(show->nodes.at(id_of(line.starts_with("frame") ? "h/receiver" : "h/r1")), line);
  }
  drill::judge(*show, drill::Terms::of(drill, {ShowTime(1s), ShowTime(2s)}), record).to_string();
  return 0;
}
