#include <CLI/CLI.hpp>

int main(int argc, char** argv) {
  CLI::App app{"A live production router for distant venues", "framelock"};
  app.require_subcommand(1);
  CLI11_PARSE(app, argc, argv);
}
