tidelock_test(config tidelock_config)
target_compile_definitions(config_test PRIVATE SETTINGS="${PROJECT_SOURCE_DIR}/docs/settings.md")
